# Many threads that began to fill at once passed a small cap

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 32 threads on a full node of 256 MiB took it to as much as 262.5 MiB.
- **Cause:** The slack covers one thread's tick.
- **Fix:** A task with more than six threads is granted 2 MiB for each further one that has a core,
  up to an eighth of the cap and less the slack, as they start. The gate and the guard hold it that
  far short of its grant. A task that does not fit with this room goes without it.
- **Cost:** Such tasks have results spilled sooner, unless the cap is 128 MiB or more for each
  thread.
- **Test:**
  `tests/cluster/test_strays.py::test_room_is_reserved_for_many_threads_before_they_can_fill_it`
