# A flag that comes back with an instance makes other processes skip their set-up

Status: fixed

- **Found by:** an independent review of the promises
- **Showed as:** A method set its process's time zone behind a global flag. After a fetch, tasks in
  other processes found the flag set, and gave hours in UTC.
- **Cause:** A task's change to a global travels with its class.
- **Fix:** The same code may guard what is done once in a job or once in a process, so only the user can say which.
  [No change of a task's travels](../script-classes.md#one-way-only). A task that returns an instance
  after one fails with `ClassChanged`, unless the class has `__task_local__`, which undoes the change.
- **Cost:** A class with a cache, a counter or a flag needs that line if tasks return its instances.
- **Test:** `tests/serialization/test_class_changes.py`, "every process is set up"
