# An argument's copy leaves a file that its task made

Status: stated limit

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** A method makes a lock file, and `__del__` works out its path and removes it. The file stays, with a message. Version 0.4 removed it.
- **Cause:** A copy may remove only what its `__del__` made, or what it has come to hold the path of.
- **Fix:** None that is safe. Tried: record the files that the task makes, and let its copies remove those. The
  lock file went, but so did a part that a method wrote for the next task, where `__del__` sweeps up
  all parts (`test_a_file_that_a_copy_made_for_the_next_task_stays`). Both are files that a changed
  copy made, and a file left with a message is better than one lost. Keep the lock's path in the object.
  Nor would it do to let a copy remove only what the unchanged original would not. A `__del__` that removes
  just the parts that it has counted acts exactly as the lock's does, and the next task still needs them.
  Nor to put the removal off, which was not built. Until the result is released is too soon, as the script may use a part's path
  later. Until the original is collected is wrong too: the script may by then have told it to keep its files, which the copy never saw.
- **Cost:** none
- **Independent review:** Confirmed. The lock's copy and the parts' copy make the same calls in the same order, and only a later task tells
  them apart. Nothing is lost, and a message says what stayed. [The rules](../live-objects.md#limits-of-finalisers) state it.
- **Test:** `tests/cluster/test_lent_arguments.py::test_a_copy_removes_a_file_that_its_task_made_only_if_it_holds_it`
