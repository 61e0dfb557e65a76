# A task that has written a line can fail for memory, though it fits its worker alone

Status: open

- **Found by:** an independent test of the fixes to what is on record
- **Showed as:** On a worker of 512 MiB, each task appends a line to a log and then takes memory. In the last release all of them finished, and some wrote their line twice.

  | Tasks | Now |
  |---|---|
  | One of 300 MiB, after an earlier task cached 220 MiB in its process | `TaskMemoryError` |
  | Eight of 180 or 270 MiB, in four slots | One usually fails, with `ClusterFull` |
  | Eight of 60 MiB, which each wait for a child of 150 MiB | Two to four fail |

  A file in a `TemporaryDirectory` that is still there counts as the line does. So does `platform.processor()`, which starts a program.
- **Cause:** Memory that others hold is freed by starting a task again, and [a task with side effects no longer may](growing-task-repeats-side-effects.md). Its need is not known until after the effect.
- **Fix:** None yet. That change stays, since it fails aloud and a repeated effect can't be undone. A group whose tasks have had effects could start only beside its known need, and in a clean process. That would not save its first tasks.
- **Way round:** `retries` or `repeatable` if the effect may be repeated, and `resources` if not. Keep temporary files in `local_directory`.
- **Test:** `tests/cluster/test_effects_and_memory.py`, for the first row
- **Also shown by:** `tests/cluster/test_cap.py::test_leaks_do_not_strand_the_worker[leak_a_process]`, now and then
