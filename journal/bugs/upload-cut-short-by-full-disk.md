# An upload that a full disk cut short was imported

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Tasks imported the part that had been written, and answered wrongly.
- **Cause:** The error was only logged, and the worker took the file for stored.
- **Fix:** Tasks wait until the driver reports the file whole, and the driver goes on trying. After 30 s its user's tasks fail and name it, and others run without it.
- **Cost:** none
- **Test:** `tests/cluster/test_plugins.py::test_a_task_waits_for_an_upload_that_the_disk_refuses`
