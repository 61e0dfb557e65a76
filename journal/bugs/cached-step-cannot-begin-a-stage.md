# A cached step that takes a second table raises `TypeError`

Status: fixed

- **Found by:** an independent test of dataframes, with random chains of lookups
- **Showed as:** Two `map_partitions` under `dask.annotate(cache=...)`, each with a delayed or persisted table, fail on 16 partitions or more: "_after() missing 1 required positional argument". They ran before tasks were [ended between tables](../several-tables.md).
- **Cause:** `expressions` calls `staged(with_cache(expr), firsts)`. The `Cached` that stands for the step has its name, which is in `firsts`, but `_rows_of` finds no input in it.
- **Fix:** Only an expression that stands for itself is staged. A cached step is a task of its own already.
- **Test:** `tests/libraries/test_cached_stages.py::test_cached_steps_take_a_table_each`
