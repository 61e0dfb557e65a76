# A killed run's request emptied a finished object

Status: fixed

- **Found by:** a night under faults on 20 machines
- **Showed as:** One of a night's 3,000 objects was empty, with no error.
- **Cause:** The kernel kept a killed process's request, and sent it when the link came back. It had
  only headers, and SeaweedFS stored it.
- **Fix:** s3fs's sockets have `SO_LINGER` of 0, so whatever is unsent is dropped as one closes.
  That holds for every request, the completion of an upload too.
- **Test:** `tests/objects/test_uploads.py::test_a_killed_writer_sends_nothing_more`
