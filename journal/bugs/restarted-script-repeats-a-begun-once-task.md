# A restarted script starts a `once` task again that had begun and was stopped

Status: fixed

- **Found by:** an independent test of scripts with `--restarts`
- **Showed as:** A `once` task made its charge and went on running. The script cancelled it, or dropped its future and removed an unrelated file. The next run made the charge again, and exited with 0.
- **Cause:** `Heritage.spent` counts only `once` tasks that have finished, or have failed by themselves. `Heritage.finding` has no use for one that was cancelled or came before a removal.
- **Fix:** Every `once` task that may have begun is taken over as it is, and bars [starting over](../resuming-scripts.md).
- **Test:** `tests/recall/test_unnoticed.py::test_a_once_task_that_was_cancelled_after_it_began_does_not_begin_again`
