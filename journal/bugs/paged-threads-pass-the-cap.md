# Hundreds of threads that block their signals can pass the cap while they are paged

Status: open

- **Found by:** trying siblings of [uncounted threads](uncounted-threads-pass-the-cap.md)
- **Showed as:** 200 such threads, whose faults were counted, filled twice a cap of 256 MiB. The node peaked at 233 to 343 MiB, with the cached pages of their file. With 32 threads it stayed under 232.
- **Cause:** A fault of paged memory brings back 2 MiB and counts as one. The tick that bounds those is one that a thread can block.
- **Next:** Pace such threads, as those with no counter are. Small faults would bound them too, but would slow every paged task that has an idle pool.
- **Test:** `tests/cluster/test_crowds.py::test_so_do_counted_ones_that_block_their_signals_while_they_are_paged`
