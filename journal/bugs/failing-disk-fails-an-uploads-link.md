# A failing spill disk fails a task that has an upload

Status: fixed

- **Found by:** a review of every write in the spill folder
- **Showed as:** A task raised `RuntimeError: ... can't be used: Read-only file system`, though another worker was sound.
- **Cause:** Only a full disk's errors sent a task elsewhere when its process could not link an upload.
- **Fix:** `system/faults.py` says which errors are the disk's.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_task_leaves_a_worker_whose_disk_refuses_an_upload`
