# A task waited for ever behind a stuck one, beside idle workers

Status: fixed

- **Found by:** `tests/cluster/test_large_graphs.py::test_a_stuck_part_holds_back_no_other_and_can_be_cancelled`, on busy cores
- **Showed as:** One of 150 sums never came, in 2 runs of 16. With the fix, all came in 48 of 48.
- **Cause:** The scheduler took the tasks that it had sent first for the running ones, and recalled only the rest. But a worker runs the lowest key first, so the stuck task could have passed one.
- **Fix:** A stuck worker is also asked for each task that a later one may have passed.
- **Test:** `tests/core/test_placement.py::test_a_task_is_recalled_from_behind_a_stuck_one_that_was_sent_after_it`
