# A copy to the same names in another store is taken for an update

Status: fixed

- **Found by:** an independent test of the fixes to the clients and connectors
- **Showed as:** `read_csv` from one S3 server and `to_csv` to the same bucket and keys on another
  is `once`, and so refuses `retries`. The release ran it.
- **Cause:** `graph/updates` compared paths without their stores.
- **Fix:** Two endpoints of s3fs are two stores. If they lead to one,
  [signatures](unseen-update-applies-twice.md) stop a second update.
- **Cost:** none
- **Test:**
  `tests/libraries/test_updates_in_place.py::test_a_copy_to_the_same_names_in_another_store_is_no_update`
  and `test_an_update_through_another_address_of_its_store_applies_once`
