# After a restore, `status` hides suspended tokens and counts deleted objects

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Users were refused, and `status` said nothing. It counted three results in the store, two of which had been deleted since the backup.
- **Cause:** No view had the suspension, and a store's objects were checked only if the store had changed.
- **Fix:** `status` names the remedy, and a restored folder checks its objects.
- **Cost:** One request for each stored result, after a restore.
- **Test:** `tests/core/test_restored.py::test_status_says_that_tokens_are_suspended`, `tests/cluster/test_store.py::test_a_restored_folder_stops_counting_what_was_deleted_since`
