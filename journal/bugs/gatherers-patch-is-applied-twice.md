# A plugin that patches a library and gathers rows is applied twice

Status: fixed

- **Found by:** a plugin that doubles a function's result, and has a list of rows
- **Showed as:** Tasks got 4 for 2.
- **Cause:** Each task process repeats the set-up on top of its parent's.
- **Fix:** The parent notes which functions of modules and classes the set-up replaced, and a repeat
  takes those off first. If later set-up has wrapped one, tasks fail and say what to change.
- **Cost:** 45 ms for a set-up with 2,400 modules loaded. A patch of an instance or a dict, or under
  a name that the set-up's code does not spell, is not found.
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_plugin_that_gathers_rows_applies_its_patch_once`
