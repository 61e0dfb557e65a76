# An edit deep in a large object that a teardown only closes is lost

Status: fixed

- **Found by:** a list of 3,000 counts whose `close` saves them, in a plugin that is set up once
- **Showed as:** The task succeeds, and the teardown saves the old counts.
- **Cause:** In what a teardown only closes, over 2,000 members count only by their number. Keeping
  tasks from it would break every large table that is only read. An array of over 1 MiB deep in an
  object is not compared either.
- **First fix:** The code of `close` is now followed, through the object's other methods and the
  parts that it closes in turn. A container or an array that it reads counts as used, so that task
  fails and names the `scope` to give. For the rest, as with `pickle.dump(self, file)`, the base
  watches whatever the digest leaves out, as it would a hot value. Forks inherit that watch, so they copy
  no pages for it. Counting those parts as used would have kept tasks from ordinary models.
- **Its cost:** Tasks that only read a container of over 20,000 members which `close` goes through need
  `scope = "worker"`. So do tasks that fill a cache past the 2,000 nearest objects, or that change a hot
  dict beside such a plugin on Python 3.12 or later, where all watches share one count of dicts' changes.
- **Fix:** That search is gone. [Each task process](../set-up-scopes.md) that may have changed the plugin now runs its teardown.
- **Test:** `tests/cluster/test_teardowns.py::test_a_plugin_gathers_rows_whatever_else_it_has`, `tests/task/test_rows.py`
