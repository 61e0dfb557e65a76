# Threads that submitted one key at once each ran it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Futures of one key had different values.
- **Cause:** A key was looked up before its call was pickled, and named only after it was sent.
- **Fix:** A thread waits while another is submitting any of its keys (`Holds.naming`).
- **Cost:** None.
- **Test:**
  `tests/client/test_ending_waits.py::test_threads_that_submit_one_key_at_once_share_one_task`
