# One malformed upload could replace anyone's literal, or stop the scheduler

Status: fixed

- **Found by:** a reading of the code
- **Showed as:** With a user's token, a `Put` under another's key overwrote its file, and a negative
  size raised in the scheduler.
- **Cause:** A `Put` was not checked before it was stored.
- **Fix:** Its numbers are checked as it is decoded. It must be for a session of its user's, have a
  checksum, and change no literal that is stored. Otherwise its link is closed.
- **Cost:** None.
- **Test:** `tests/runtime/test_scheduler.py::test_a_bad_upload_closes_only_its_own_link`
