# A read-only folder outlasts its script on a worker that is not root

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A script made a subfolder of its working folder read-only, as copying a read-only tree does. Its log said that the working folder was deleted. Each run left 20 MiB in the spill folder, outside `spill_limit`, and a restart of the worker freed none.
- **Cause:** `client/driver.py`, `runtime/worker/slots.py` and `runtime/worker/uploads.py` call `shutil.rmtree` with `ignore_errors`, and only root may empty a read-only folder.
- **Fix:** `remove_tree` gives the owner every right to each folder before it removes the tree.
- **Test:** `tests/cluster/test_accounts_and_tokens.py::test_a_scripts_working_folder_is_deleted_though_a_part_of_it_is_read_only`
