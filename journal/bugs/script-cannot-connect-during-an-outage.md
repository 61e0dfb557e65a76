# A script that opens its client during an outage fails after 30 s

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** `Client()` raised `TimeoutError` in an outage of 45 s, and the script exited with 1.
- **Cause:** A task's client waits out an outage, but a script's has the usual timeout.
- **Fix:** A client of its own worker's scheduler waits without limit, unless it is given a `timeout`. The task's lease ends the wait. This replaces the rule for `get_client`.
- **Cost:** None.
- **Test:** `tests/cluster/test_scripts_in_outages.py`
