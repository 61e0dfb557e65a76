# A paged task that sweeps its memory many times neither ends nor fails soon

Status: fixed

- **Found by:** an independent test of paging
- **Showed as:** A polars `group_by` of 1,000 keys over 480 MB, on a worker of 320 MiB, had neither ended nor failed after 165 s. It read 26 GB in its first 55 s. The last release failed it in 2 s.
- **Cause:** Thrashing is told from work by CPU time, and this task used 3 to 20% of a core. That is as much as a sound task that makes many passes in order, which must go on.
- **Tried:** The gate's own spinning is no longer counted as work, and 100 sweeps at under a twentieth of a core now fail. Neither ended it in that time.
- **Fix:** Its trials of single pages had shown 7,000 to 19,000 streams, where passes in order show a few. A task that has shown 64 or more now fails once it has swept its memory 20 times, for 100 s, at under a seventh of a core.
- **Cost:** Such a task would have ended in the end. A limit on sweeps alone was not chosen, as it would also fail 50 cheap passes in order that take two minutes.
- **Test:** `tests/core/test_paging.py::test_a_task_that_crawls_through_many_sweeps_fails_within_two_minutes`
