# One disk that refuses an upload fails all of that user's jobs

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** One of two workers had a full or failing spill disk. After `upload_file`, tasks there waited for 30 s and raised `RuntimeError: ... can't be stored`. So did every later job and script of that user, at once, though none imported the file. The worker was not paused, and `status` gave no warning. A `job_environment` with packages or only variables fails likewise, and `register_plugin` raises `FileNotFoundError`.
- **Cause:** `Files.usable` (`core/worker/files.py`) makes a refusal of a file that the disk has refused for `STORING_SECONDS`, and `task/slot.py` reports that as the task's own exception. Only [a link that can't be made](package-fails-on-a-full-spill-disk.md) sends the task elsewhere.
- **Fix:** The task is handed back at once for want of room, like one whose link can't be made. It fails with `ClusterFull` only if no worker has taken it within `full_timeout`.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_task_leaves_a_worker_whose_disk_refuses_an_upload`
