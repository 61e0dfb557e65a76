# Several disks that slow down late in a shuffle hold it up

Status: open

- **Found by:** the simulator, after [the fix for disks that slow down early](slow-disks-hide-each-other.md)
- **Showed as:** Half the disks dropped to 3 MB/s while the last shuffle was read. Two nights took 2.6 and 5 times as long as with no fault.
- **Cause:** Reads of small sections are not timed, so those workers never learn that their disks are slow.
- **Fix:** None yet. Next: time a disk by all its reads together.
- **Test:** `tests/scenarios/test_spot.py::test_disks_that_slow_down_late_cost_little_more_than_making_their_blocks_again`
