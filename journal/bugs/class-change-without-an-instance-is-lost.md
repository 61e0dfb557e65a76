# A task's change to a script's class may be lost with no error, if it returns no instance

Status: open

- **Found by:** a review of the manual's limits
- **Showed as:** A task sets `Model.rate = 5` and returns a score, or adds to `Model.names`. The script and later tasks still read
  the old value. The script does so with version 0.4 and with `distributed` too.
- **Cause:** Each task has its own copy of the class, which is checked in full only if the result holds it.
- **Fix:** In part. A script's function raises `ClassChanged` if it returns `None`, and its only changes overwrite numbers, text or
  true flags that the assigning code does not read (`serialization/class_settings.py`).

  To raise for the rest would break programs that follow 0.4's manual. That says that such a change is dropped, so a class may
  cache a model or count its calls.
  - Tried: check every class that a task has loaded, as it ends. `cls.model = cls.model or load()`, in a method that returns a score,
    then raised `ClassChanged`. Version 0.4 gives that program one machine's answer.
  - No check can tell a cache from a vocabulary, or a count for a log line from a total. Whether the change is needed depends on
    code that the script has yet to run.
  - To raise at the next read fails the same program, since `cls.model or load()` is a read. So did a log line, when that was
    done for counters: see `harmless-read-of-a-tally-raises.md`.
  - To carry the change instead gave three silent wrong answers: see "One way only" in [script-classes](../script-classes.md).
- **Cost:** A function that sets a class's parameter, writes its output to a file and returns `None` worked in version 0.4, and now
  needs `__task_local__`. A call of a script's function lists the parts of each loaded class twice, in about 0.1 ms for a dataclass.
- **Test:** `tests/serialization/test_class_changes.py`: `test_an_open_bug`, "a task that only overwrites a setting fails by name",
  and the two cases of what a task may cache
