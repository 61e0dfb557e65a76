# Many threads that begin to fill at once can pass a small cap

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 32 threads on a full node of 256 MiB took it to as much as 262.5 MiB, within 1 to 6
  bursts.
- **Cause:** The slack covers one thread's tick, and such memory is seen only after it has been
  filled.
- **Fix:** Partly done. A task with more than six threads is granted 2 MiB for each further one that
  has a core, up to an eighth of the cap, and is held that far short of its grant. If it does not
  fit with that, results are still moved out of that room. Without that last part, or while the
  guard lent the room to a process that was trimming its heap, the cap was still passed often. With
  all of it, most bursts peak under 240 MiB, but 1 of 66 reached 256.9, on a busy machine. A larger
  reserve was not tried.
- **Cost:** Such tasks have results spilled sooner, unless the cap is 128 MiB or more for each
  thread.
- **Test:** `tests/cluster/test_bursts.py::test_a_burst_of_threads_never_passes_a_small_cap`, and
  for the reserve `tests/cluster/test_strays.py::test_room_is_reserved_for_many_threads_before_they_can_fill_it`
