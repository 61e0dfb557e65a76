# An id that a task memoizes for a class is lost with no error

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A class's methods call `toolz.memoize(lambda name: uuid.uuid4().hex)`. A task returns an instance, which then
  gets another id for the same name. Version 0.4 kept the id. Until memoized scalars were let pass, the task raised `ClassChanged`.
- **Cause:** `Parts.code_without_memos` leaves out each memoized number or text, as if the function would give the same again.
- **Fix:** They count as changes again.
- **Cost:** A pure memoized helper needs `__task_local__`.
- **Test:** `tests/serialization/test_class_changes.py`, the case of a memoized id
