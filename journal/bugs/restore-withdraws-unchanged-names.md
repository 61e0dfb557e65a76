# After over 256 names have been replaced or removed, a restore withdraws the unchanged ones too

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A backup is restored beside running workers. Every dataset, module, plugin and
  token gives an error until it is set again.
- **Cause:** Workers remember 256 names. Past that they can't say which changed, and an error is
  safer than an old value.
- **Fix:** In part: publishing a new name no longer counts, since no older folder has a value for
  it. A larger table only moves the limit, and is written with every change and sent in every
  greeting. Restarting the workers before the scheduler restores all names.
- **Cost:** none
- **Test:**
  `tests/found/test_restore_withdraws_unchanged_names.py::test_a_dataset_a_module_and_a_token_that_did_not_change`
