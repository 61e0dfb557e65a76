# An edit deep in a large object that a teardown only closes is lost

Status: open

- **Found by:** a list of 3,000 counts whose `close` saves them, in a plugin that is set up once
- **Showed as:** The task succeeds, and the teardown saves the old counts.
- **Cause:** In what a teardown only closes, over 2,000 members count only by their number. Keeping
  tasks from it would break every large table that is only read. An array of over 1 MiB deep in an
  object is not compared either.
- **Fix:** In part. The code of `close` is now followed, through the object's other methods and the
  parts that it closes in turn. A container or an array that it reads counts as used, so that task
  fails and names the `scope` to give. Still lost is an edit in any other object that `close` hands on
  or calls, as in `pickle.dump(self, file)` or `self.model.save()`, and in a container of things that
  can be closed. Those read like `registry.remove(self)` and `self.model.cpu()`, so counting them would
  keep tasks from ordinary models. `scope = "process"` gives the right rows.
- **Cost:** Tasks that only read a container of over 20,000 members which `close` goes through need
  `scope = "worker"`.
- **Test:** `tests/cluster/test_plugin_losses.py::test_a_task_that_edits_a_large_container_that_closing_saves_fails`
