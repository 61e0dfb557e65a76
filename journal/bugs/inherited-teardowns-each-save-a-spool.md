# The teardowns of an inherited plugin each save its spool

Status: fixed

- **Found by:** an independent test of the rule for scopes
- **Showed as:** Tasks appended 20 rows to a file that `setup` had made, and the teardown saved 60. It took a plugin of over 2,000
  objects, or tasks that import a module of the user's. Release 0.5 saved 20.
- **Cause:** Such a plugin may have changed, so each task process runs its teardown, and so does the parent.
- **Fix:** The first of them to read a file that was written after `setup` claims it. Any other raises before it reads.
- **Cost:** Such a plugin now needs `scope = "worker"`, as does one whose teardown reads any file that has been renewed since `setup`.
  A read by a program or by native code is [not seen](teardown-of-a-copy-repeats-its-effects.md).
- **Test:** `tests/cluster/test_unasked_hooks.py::test_teardowns_of_one_set_up_do_not_each_save_what_tasks_have_spooled`
