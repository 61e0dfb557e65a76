# An idle actor was killed when another needed memory

Status: fixed

- **Found by:** an independent test of paging
- **Showed as:** Of three paged actors that were called in turn, the idle ones were lost. The worker passed its cap by 13 MiB.
- **Cause:** An idle paged process reads some pages back, and an idle process that could have no memory was ended. Its page cache was also counted 8 MiB too low.
- **Fix:** One that keeps a result waits, or is paged. Paged tasks leave it room. Its cache is counted after each paged task, in whole large pages.
- **Test:** `tests/client/test_actor_lives.py::test_it_is_paged_if_its_thread_outgrows_the_cap_between_calls`
