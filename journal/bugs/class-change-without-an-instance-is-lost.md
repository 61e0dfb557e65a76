# A task's change to a script's class is lost with no error, if it returns no instance

Status: stated limit

- **Found by:** a review of the manual's limits
- **Showed as:** A task sets `Model.rate = 5` and returns nothing. The script and later tasks still read 0. The script reads 0 with
  version 0.4 and with `distributed` too.
- **Cause:** Each task has its own copy of the class, which is checked only if the result holds it.
- **Fix:** None that keeps 0.4's programs working. Its manual says that such a change is dropped, so a class may cache a model.
  - Tried: check every class that a task has loaded, as it ends. `cls.model = cls.model or load()`, in a method that returns a score,
    then raised `ClassChanged`. Version 0.4 gives that program one machine's answer.
  - Tried and undone: raise only if a script's function returns `None`, and has only overwritten numbers, text or flags without
    reading them. A task that sets `Config.seed` for its own use and saves its output to a file then failed, after its write.
  - No narrower check can tell the two apart. A task that warms that cache also only assigns an attribute and returns nothing.
    Whether the change is needed depends on code that the script has yet to run.
  - To raise at the next read fails the same program, since `cls.model or load()` is a read. So did a log line, when that was
    done for counters: see `harmless-read-of-a-tally-raises.md`.
  - To carry the change instead gave three silent wrong answers: see "One way only" in [script-classes](../script-classes.md).
- **Cost:** none
- **Independent review:** Confirmed. A task that warms a cache and one whose change is needed can be the same bytes, and differ
  only in what the script does later. Refusing both is possible, but only after the task's effects, and it fails programs
  that are right on one machine, on Dask and in every release. [The manual](../../docs/reference/what-a-task-may-rely-on.md#changes-to-classes-and-globals) states it.
- **Test:** `tests/serialization/test_class_changes.py`: `test_a_change_by_a_task_that_returns_no_instance_reaches_nobody`, and "a class may cache a model for a task that returns no instance"
