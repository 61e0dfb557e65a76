# An array's steps, and delayed calls, take all their tables in one task

Status: open

- **Found by:** the fix for [star joins](star-join-reloads-its-tables.md)
- **Showed as:** `map_blocks` after `map_blocks`, each with a large table of its own, makes one task that takes them all. If they don't fit in memory together, it reads them from disk for every block. So do a dataframe's `Series.map` and `isin`, a dataframe with a column of objects, and a chain of delayed calls. A `persist` between the steps avoids it.
- **Cause:** Dask fuses an array's steps before we see them, and a stored block may be summed in another order than a view. A column's look-up lies beside the rest of its frame, so no one result parts the steps. Nothing shows what a delayed call returns, and [a pickle may lose part of it](cut-chain-pickles-what-was-passed-on.md).
- **Fix:** None yet. `optimize_blockwise` could be told to keep the step's keys, but nothing shows whether a user's function returns a view. The sum of a view of 300 by 300 floats differed from its compact copy's in 53 of 100 draws, so a cut could change a result's bytes.
- **Test:** `tests/graph/test_tables.py::test_an_arrays_steps_are_parted_too` and `tests/cluster/test_star_join.py`
