# A copy to the same names in another store is taken for an update

Status: open

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** `read_csv` from one S3 server and `to_csv` to the same bucket and keys on another
  is `once`, and so refuses `retries`. The release ran it.
- **Cause:** `graph/updates` compares paths without their stores.
- **Fix:** not tried. Two addresses may lead to one store, so comparing them would let some updates
  apply twice. Drop `retries`, or write under another prefix.
- **Cost:** none
- **Test:**
  `tests/libraries/test_updates_in_place.py::test_a_copy_to_the_same_names_in_another_store_is_no_update`
