# Tasks that have written a line can fail for memory, though each fits its worker alone

Status: fixed

- **Found by:** an independent test of the fixes to what is on record
- **Showed as:** On a worker of 512 MiB, each task appends a line to a log and then takes memory. In the last release all of them finished, and some wrote their line twice.

  | Tasks | Failed with | Before paging |
  |---|---|---|
  | One of 300 MiB, after an earlier task cached 220 MiB in its process | `TaskMemoryError` | Fixed |
  | Several that each leave a program of 60 MiB running, on 256 MiB | The same, now and then | Fixed |
  | Eight of 180 or 270 MiB, in four slots | `ClusterFull` | Finished in 15 of 15 runs, but fails if the first rests for over 6 s before it grows |
  | Sixty of 5 to 400 MiB, in eight slots of 1 GiB | The same | Fails in 2 of 74 runs |
  | Eight of 60 MiB, which each wait for a child of 150 MiB | The same | Open |
  | Thirty of 30 MiB, on two workers of 256 MiB, of which one may spill only 16 MiB | The same | One task fails in 13 of 32 runs on a busy machine |
  | One that starts a program of 150 MiB, on 256 MiB, after tasks that imported pandas and BLAS | `TaskMemoryError` | Fails now and then |
- **Cause:** Memory that others hold is freed by starting a task again, and [a task with side effects no longer may](growing-task-repeats-side-effects.md). Its need is not known until after the effect.
- **Fix:** First by the order of granting.
  - The first task of a kind gets a new process, if earlier tasks have left over a quarter of the memory in its own.
  - It is lent half as much unasked.
  - Of tasks with effects, the largest goes first, and each leaves room for all that larger ones may yet take (`core/worker/acting.py`). That is the most that a similar task has lately needed, leaks included.
  - If such tasks can't all run at once, they are lent nothing, and their processes give back their free heap first.

  That left tasks that already hold their memory when another's need becomes known, which no order of granting helps. Where one of those would have failed, it is now [paged](../paging.md).
- **Cost:** A cache of over a quarter of a worker's memory is filled again when a client first calls another function. Large tasks with effects take turns more often, and [those that wait for each other](writers-that-meet-wait-in-turn.md) are far slower.
- **Test:** `tests/cluster/test_effects_and_memory.py`, `tests/cluster/test_strays.py::test_of_two_tasks_that_fit_only_one_at_a_time`, `tests/core/test_unfinished_effects.py` and `tests/cluster/test_cap.py::test_leaks_do_not_strand_the_worker`
