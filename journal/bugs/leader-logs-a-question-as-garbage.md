# A refused command makes the scheduler log a frame that can't be decoded

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** That line followed most refusals of a token.
- **Cause:** The command then asks whether the scheduler waits for an operator, and a leader read that as a greeting.
- **Fix:** A leader closes such a link.
- **Cost:** None.
- **Test:** `tests/cluster/test_vacancy.py`
