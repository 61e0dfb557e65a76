# A busy worker keeps its freed disk, and its neighbour runs out

Status: fixed

- **Found by:** an independent test of the system's limits
- **Showed as:** Two workers shared a disk. While one ran a long task, a job that fitted failed with `ClusterFull` on the other, though `status` showed nothing on disk.
- **Cause:** Freed blocks of the spill file were given back only by an idle worker, or after its own write had failed.
- **Fix:** They are also given back whenever they are more than the file system has free.
- **Test:** `tests/core/test_departure.py::test_a_busy_worker_gives_freed_blocks_back_once_the_disk_runs_short`
