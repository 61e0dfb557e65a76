# A script's methods may miss a change to a global until the next submit

Status: open

- **Found by:** the fix of [a related bug](load-rewinds-class-elsewhere.md)
- **Showed as:** A method adds to a global count in a task, and its instance is fetched. The script then
  changes another global, and calls the method itself, which uses the old value. Tasks get the new one.
- **Cause:** The class is given the task's copies of its methods, so that they see the count. Those have
  copies of their globals, which are brought up to date only when the class is next sent or loaded.
- **Fix:** Not built. The copies could be made again with globals that fall back on the script's.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_methods_that_a_task_has_changed_see_a_global_before_the_next_submit`
