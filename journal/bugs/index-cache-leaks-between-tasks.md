# A task's change to an index's cached array reached later tasks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After one task shuffled `df.index.values`, others paired rows with the wrong labels.
- **Cause:** An index's cache was neither watched nor emptied.
- **Fix:** The check empties it, but for plain facts and the hash table.
- **Cost:** A task that wants such an array makes it again.
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_a_kept_value_works_and_reaches_no_later_task`
