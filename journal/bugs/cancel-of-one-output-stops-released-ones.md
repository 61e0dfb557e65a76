# Cancelling one output interrupted another that was only released

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The released task left half a file.
- **Cause:** One cancelled output made the whole job count as cancelled.
- **Fix:** A cancelled task calls off those of its graph's inner tasks that it leaves unneeded, and
  they call off theirs. A job's outcome decides nothing.
- **Cost:** None.
- **Test:**
  `tests/client/test_cancelling.py::test_a_released_output_finishes_though_another_was_cancelled`
