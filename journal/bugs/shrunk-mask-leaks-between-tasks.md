# A task's `shrink_mask` reached later tasks

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** Later tasks found no mask on a masked array in a hot value.
- **Cause:** The value's digest used NumPy's pickle, which fills in an absent mask.
- **Fix:** The digest says whether there is a mask.
- **Cost:** None.
- **Test:** `tests/task/test_watch.py`, with `model.unmasked.shrink_mask()`
