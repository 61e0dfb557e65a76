# A partial copy of the store counts as whole

Status: fixed

- **Found by:** an independent test of the memory manager
- **Showed as:** `status` counted 8 results in a store that had 4, and one killed worker lost the
  rest.
- **Cause:** One object was checked, the oldest.
- **Fix:** After a change of URL every object is read, and counts as still to come until then.
  Workers write the missing ones again.
- **Cost:** The scheduler reads the whole store once. A missing object that no worker has is only in
  the old store.
- **Test:** `tests/scenarios/test_store.py::test_what_a_copy_of_the_store_lacks_is_written_again`
