# A class's large global is hashed for each call

Status: open

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** 100 submits on a future whose class names a frame of a million rows take 10.7 s, against 1.7 s in version 0.4. 5,000 calls of a method that reads a frame which a task changed take 1.26 s, against 0.09 s.
- **Cause:** Only a hash shows [an edit in place](edit-to-large-class-data-is-missed.md).
- **Fix:** None found that still sees every edit. Use one `map`, or keep the table in the instance.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_a_global_is_not_hashed_for_each_call`
