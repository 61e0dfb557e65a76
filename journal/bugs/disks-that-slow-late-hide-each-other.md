# Several disks that slowed down late in a shuffle held it up

Status: fixed

- **Found by:** the simulator, after [the fix for disks that slow down early](slow-disks-hide-each-other.md)
- **Showed as:** Half the disks dropped to 3 MB/s while the last shuffle was read. Two nights took 2.6 and 5 times as long as with no fault.
- **Cause:** Reads of small sections were not timed. And the tasks that made the blocks again went to the slow machines too, where they waited for room.
- **Fix:** Those reads can show that a disk has collapsed, and a slow disk's estimate [counts the room that a task needs](../outliving-machines.md#disks-that-slow-down-late). The nights take 2.0 and 1.7 times as long.
- **Test:** `tests/scenarios/test_spot.py::test_disks_that_slow_down_late_cost_little_more_than_making_their_blocks_again`
