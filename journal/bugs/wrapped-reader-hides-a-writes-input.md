# A write clears its own input, if the read is annotated or takes several text files

Status: fixed

- **Found by:** an independent test of the fix of [a like bug](delayed-call-hides-a-writes-input.md)
- **Showed as:** A table was read under `dask.annotate(repeatable=True)`, and `to_sql(if_exists="replace")` silently left 1,799 of its 2,000 rows. `overwrite=True` deletes the input of an annotated `read_orc`, `read_hdf`, `from_npy_stack` or `read_parquet(...).to_delayed()`, and of `read_text(files_per_partition=2)` with no annotation.
- **Cause:** `Inputs._look_at_call` knows readers by name, and `once` and `repeatable` wrap them in `Marked`. `_look` opens only exact lists, and `read_text` passes an `OpenFiles`.
- **Fix:** `Inputs` looks inside `Marked` and `OpenFiles`.
- **Test:** `tests/libraries/test_hidden_inputs.py::test_an_annotated_reader_is_seen`, and the next test
