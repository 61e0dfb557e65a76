# On pandas 2.2, a shuffled merge's columns share other blocks than Dask's

Status: open

- **Found by:** running the random shuffled merges on pandas 2.2.3, where 11 of 30 seeds fail
- **Showed as:** Values, order and types were Dask's, but more columns shared one of pandas' blocks. A later
  total of floats across columns could then differ in its last bits. pandas 3.1 is not affected.
- **Cause:** Not traced. The same seeds fail when the merge does not use our index.
- **Test:** `tests/lookups/test_graphs.py::test_a_shuffled_merge_has_dasks_blocks`
