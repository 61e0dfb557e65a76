# A write to one column changed its copy

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** After `df["raw"] = df["city"]`, a task's write to one changed both, and so for
  frames of one result that were derived from each other.
- **Cause:** Pickle keeps the array that two blocks share, but not the references by which pandas
  knows to copy it before a write.
- **Fix:** Such an array is stored once, and each later block, series or index loads a copy
  (`serialization/owners.py`).
- **Cost:** A shared column takes memory for each of its owners once it is loaded, unless it is
  Arrow's. Each block and index costs a few microseconds to store.
- **Test:** `tests/serialization/test_shared_memory.py::test_a_write_to_one_column_reaches_no_other`
