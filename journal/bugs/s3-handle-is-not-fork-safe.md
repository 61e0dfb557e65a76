# An s3fs handle that set-up left fails in tasks

Status: fixed

- **Found by:** moving real work to release 0.4
- **Showed as:** `This class is not fork-safe`.
- **Cause:** fsspec refuses an asynchronous file system in a fork, which lacks its loop's thread.
- **Fix:** In a fork it forgets its loop and sessions, and makes new ones when it is used (task/process/file_systems.py).
- **Cost:** Each task process opens its own session.
- **Test:** `tests/cluster/test_set_up_memory.py::test_an_asynchronous_file_system_works_in_every_process`
