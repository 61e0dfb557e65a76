# After a restore, only the workers that kept running have a later plugin

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Back up, register a plugin, and restore. One call gives 2 on a worker that kept
  running and 1 on a new one, with no error. The scheduler says that there is no such plugin.
- **Cause:** `Names._withdraw` marks only the files that the restored folder has, and workers keep
  the set-up of those that it lacks.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_restore_leaves_later_plugin.py::test_old_and_new_workers_agree_or_give_an_error`
