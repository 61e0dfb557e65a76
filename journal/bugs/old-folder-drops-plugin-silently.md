# An old state folder silently unregistered a plugin that had changed since

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Tasks ran with no set-up, and gave a third answer.
- **Cause:** An outdated file that was no module was emptied, which for a plugin means withdrawn.
- **Fix:** It is replaced by a mark whose set-up fails, with the reason, until it is registered
  again or withdrawn.
- **Cost:** none
- **Test:** `tests/cluster/test_wrong_starts.py::test_an_old_folder_names_a_plugin_that_has_changed`
