# A task that nearly fills a cap is refused if its last growth was sudden

Status: stated limit

- **Found by:** the fix of [a related bug](margins-refuse-a-task-that-fills-a-reserve.md)
- **Showed as:** A task whose 32 threads filled 188 MiB under a cap of 256 raised `TaskMemoryError` about
  once in 50 runs. One whose last 16 MiB come in one system call is refused every time at 180 MiB, while
  188 that come through `malloc` fit.
- **Cause:** After growth that no allocation announced, the gate asks for twice as much again, up to an
  eighth of the cap. That margin counts when the worker judges whether the task fits alone.
- **Fix:** None. The margin fades in 100 ms, so the worker was made to wait 0.5 s before it refused.
  The task then fitted. But one that goes on in bursts of 28 to 48 MiB looks the same until its next.
  Such tasks took the node to between 252 and 255.8 MiB in 16 of 16 runs, and only the guard's kill
  kept the cap. With the margin they are refused at 237 or less. So the wait was not kept.
- **Way round:** Raise the cap by an eighth.
- **Independent review:** Confirmed while the cap is held without the kernel's help. A burst is seen only afterwards, so either room is kept
  for the next or the cap is passed, and the cap comes first. [The rules](../what-a-task-may-have.md#a-tasks-memory) state it.
- **Test:** `tests/cluster/test_bursts.py::test_a_task_that_grew_suddenly_needs_at_most_an_eighth_more`
