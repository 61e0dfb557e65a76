# A failed write to the store is never tried again

Status: fixed

- **Found by:** an independent test of the memory manager
- **Showed as:** With S3 keys that may not list, a dataset never reached the store after a fault of
  3 s.
- **Cause:** The next try first looked for the object, and a missing one gave 403.
- **Fix:** Only an object that is on record as whole is looked for first.
- **Cost:** A write whose answer was lost is repeated.
- **Test:**
  `tests/scenarios/test_store.py::test_a_failed_write_is_tried_again_where_missing_objects_are_forbidden`
