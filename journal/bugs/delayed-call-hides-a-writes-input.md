# A write clears its own input, if a delayed call lies between them

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** The partitions of `read_parquet(p)` go through a delayed function and `from_delayed`, and then `to_parquet(p, overwrite=True)` deletes the input and raises `FileNotFoundError`. `to_sql(if_exists="replace")` raises nothing, and kept 20 of 200 rows. `read_text(files_per_partition=2)` is missed too.
- **Cause:** `Inputs._look` opens a graph only if its type is exactly `HighLevelGraph`. That of a delayed call on another delayed value is the subclass `_Linked`.
- **Fix:** It opens any kind of `HighLevelGraph`.
- **Test:** `tests/libraries/test_unseen_inputs.py::test_a_folder_that_is_read_through_delayed_calls_is_not_cleared`, and the next test
