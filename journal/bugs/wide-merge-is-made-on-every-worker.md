# The blocks of a wide merge are made on every worker

Status: fixed

- **Found by:** a rechunk of 102,400 blocks of 32 KiB into 256, on four workers
- **Showed as:** 1.3 of its 3.1 GiB were copied, though no block has two users.
- **Cause:** [Parts](../parts.md) that need little memory got no team, as they were taken to fit in a lane's run. But a run has at most 48 tasks, and each merge took 400.
- **Fix:** Parts with more roots than a run has are dealt to teams too. The job copies 0.01 GiB.
- **Cost:** None was seen on one machine, where a job with one slow merge took 3.8 s against 4.2. Between machines a team's short tasks are not stolen, and that was not measured.
- **Test:** `tests/graph/test_parts.py::test_a_merge_of_more_small_blocks_than_a_run_has_is_made_in_one_place`
