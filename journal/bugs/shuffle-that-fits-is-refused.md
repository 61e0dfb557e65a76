# A shuffle that fits was refused, if its first partitions were its largest

Status: fixed

- **Found by:** an independent test at the limits
- **Showed as:** After a filter on dates, a shuffle of 940 MiB was refused as one of 4,200, in a cluster of 1,480.
- **Cause:** Once its blocks took 40% of the room, they were scaled to all partitions.
- **Fix:** The estimate counts only once the job holds 90% of the room, where it would be held back anyway. So a shuffle that is too large now runs about twice as long before it fails.
- **Test:** `tests/core/test_room_at_the_limits.py::test_a_shuffle_is_not_refused_because_its_first_blocks_are_its_largest`
