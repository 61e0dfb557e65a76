# A read from S3 missed what the script had just written

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** The same count of rows after each day's write.
- **Cause:** s3fs keeps listings until its own process writes.
- **Fix:** Remote file systems drop them when the client hears of a result, and as each task begins.
- **Cost:** More listing requests.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_a_read_finds_the_objects_that_were_just_written`
