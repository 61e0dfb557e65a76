# A script's methods may miss a change to a global until the next submit

Status: fixed

- **Found by:** the fix of [a related bug](load-rewinds-class-elsewhere.md)
- **Showed as:** A method adds to a global count in a task, and its instance is fetched. The script then
  changes another global, and calls the method itself, which uses the old value. Tasks get the new one.
- **Cause:** The class is given the task's copies of its methods, so that they see the count. Those had
  copies of their globals, which were brought up to date only when the class was next sent or loaded.
- **Fix:** A plain global [takes the task's change itself](../script-classes.md#globals). Where copies are still needed, their globals follow the script's.
- **Cost:** Such a copy finds a global in Python, and hashes it if it is not the script's own object.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`
