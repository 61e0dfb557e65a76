# After over 256 names have changed, a restore withdraws every dataset, module, plugin and token

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** Back up, publish 300 other names, and restore. Every dataset is called out of date,
  every uploaded file and plugin is replaced by an error, and every user's token is revoked, though
  none of them had changed.
- **Cause:** Workers remember 256 names. Past that, `too_old_to_tell` in `Names._withdraw` holds for
  every name.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_restore_withdraws_unchanged_names.py::test_a_dataset_a_module_and_a_token_that_did_not_change`
