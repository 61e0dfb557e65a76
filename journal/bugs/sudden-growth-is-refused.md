# A task that nearly fills a cap is refused if its last growth was sudden

Status: open

- **Found by:** the fix of [a related bug](margins-refuse-a-task-that-fills-a-reserve.md)
- **Showed as:** A task whose 32 threads filled 188 MiB under a cap of 256 raised `TaskMemoryError` about
  once in 50 runs. One whose last 16 MiB come in one system call is refused every time at 180 MiB, while
  188 that come through `malloc` fit.
- **Cause:** After growth that no allocation announced, the gate asks for twice as much again, up to an
  eighth of the cap. That margin counts when the worker judges whether the task fits alone.
- **Fix:** None yet. The margin fades in 100 ms, so the worker could wait for it. But the task may not have
  finished growing, and its next burst would then pass the cap. An error is the lesser harm.
- **Way round:** Raise the cap by an eighth.
- **Test:** `tests/cluster/test_bursts.py::test_a_task_that_fits_is_not_refused_for_how_fast_it_grew`
