# An edit deep in a large object that a teardown only closes is lost

Status: open

- **Found by:** a list of 3,000 counts whose `close` saves them, in a plugin that is set up once
- **Showed as:** The task succeeds, and the teardown saves the old counts.
- **Cause:** In what a teardown only closes, over 2,000 members count only by their number. Keeping
  tasks from it would break every large table that is only read. An array of over 1 MiB deep in an
  object is not compared either.
- **Fix:** None yet. `scope = "process"` gives the right rows. Left to try: follow the code of
  `close` as the teardown's own is followed, and count what that reads as used.
- **Cost:** none
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_task_that_edits_a_large_container_that_closing_saves_fails`
