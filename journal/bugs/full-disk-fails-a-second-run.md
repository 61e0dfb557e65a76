# A full spill disk fails a second run

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Six tasks wrote a file each, and returned results that were not saved. Their worker was lost, and one of the other two had a full spill disk. The three second runs there failed with `DataLost`, quoting `No space left on device`, though the user's own disk had room.
- **Cause:** A second run's private copies are in the spill folder (`task/effects/tracking.py`). That disk's error reaches the task as its own, and any exception of a second run is final.
- **Fix:** A second run that raises a disk's error, or raises anything while its spill folder refuses a page, goes back to the scheduler. So does one whose private folder or note the gate can't make. That used to count as an attempt to change a real file, or to go unnoticed. See [sick spill disks](../sick-spill-disks.md).
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_second_run_leaves_a_worker_that_has_no_room_for_its_private_copies`
