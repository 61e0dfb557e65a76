# An id that a task memoizes for a class is lost with no error

Status: open

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A class's methods call `toolz.memoize(lambda name: uuid.uuid4().hex)`. A task returns an instance, which then
  gets another id for the same name. Version 0.4 kept the id. Until memoized scalars were let pass, the task raised `ClassChanged`.
- **Cause:** `Parts.code_without_memos` leaves out each memoized number or text, as if the function would give the same again.
- **Fix:** Not yet. Next: count them again, so that a pure helper needs `__task_local__`.
- **Cost:** none
- **Test:** `tests/serialization/test_class_changes.py`, `test_an_open_bug`
