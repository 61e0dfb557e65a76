# Two appends to one S3 object lost rows

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** 1,200 to 1,700 of 2,000 rows, with no error.
- **Cause:** Only files on a disk were locked.
- **Fix:** A commit takes the cluster's lock on the object. Writers outside the cluster are not kept
  away.
- **Cost:** Commits to one object take turns.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_appends_to_one_object_take_turns`
