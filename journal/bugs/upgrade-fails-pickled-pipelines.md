# After an upgrade, dataframe tasks that had been accepted before it raised `AttributeError`

Status: fixed

- **Found by:** an independent test of the operator's tools, which upgraded a cluster from commit 5f49bce7
- **Showed as:** An unfinished group-by failed with `'Pipeline' object has no attribute 'is_part'`. With the spill folders gone, 14 of 24 kinds of published collection could not be recomputed.
- **Cause:** `Pipeline` is a dataclass with slots, and is pickled into tasks. It gained the slot `is_part`, which an older pickle leaves unset.
- **Fix:** A pickle is loaded through the constructor, so the fields that it lacks get their defaults.
- **Test:** `tests/upgrade/test_old_night.py::test_its_dataframe_job_ends`
