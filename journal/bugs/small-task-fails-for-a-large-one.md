# A small task failed for want of room, as a large one ahead of it did not fit

Status: fixed

- **Found by:** the simulator, `--teams --seed 500023`
- **Showed as:** A task of 5 MB failed with "does not fit beside 1 waiting tasks that hold 13 MiB", on a worker with 400 MB free.
- **Cause:** The head of the queue did not fit beside a script's driver. The worker refused the deepest queued task, which was only behind it.
- **Fix:** It chooses among the tasks that have waited for memory, if there are any.
- **Cost:** None known.
- **Test:** `tests/sim/test_teams.py::test_a_small_task_does_not_fail_for_a_large_one_that_waits_beside_a_script`
