# An upload to a hung spill disk silences the worker

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With its spill disk frozen, a worker that was sent an upload stopped answering, and ignored SIGTERM.
- **Cause:** Its event loop wrote uploads, made packages' files, removed the folders of each process that ended, and tried to remove a note at each tick of a drain. Its last steps waited for the disk without limit. And a task that blocked in the spill folder was noticed only in a few marked calls.
- **Fix:** Threads make those changes, and one probe says when the disk hangs. See [sick spill disks](../sick-spill-disks.md).
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_worker_whose_disk_hangs_at_an_upload_says_so_and_can_be_stopped`
