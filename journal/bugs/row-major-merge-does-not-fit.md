# A large group-by, or a skewed merge, of floats that lie row by row ran out of memory

Status: fixed

- **Found by:** an independent test of the fixes to values and merges, and a rerun of 0.3's workloads
- **Showed as:** `TaskMemoryError` in jobs that 0.3 finished: sums by 10 million keys on 4 workers of
  640 MiB, and a merge with a 51 MiB heavy key in a frame made from a matrix with `copy=False`.
- **Cause:** The fix for `strided-sums-differ.md` sent such frames as pickles, and pandas' own group
  totals are such frames. Pickles take more memory to join, and each counted as one row, so the
  merge was not sliced. That fix's test did not check that it was.
- **Fix:** They travel as flat columns again. The layout says which floats lie row by row, and the
  output is built as NumPy would join the pieces (`exchange/frames.py`). Tasks of earlier releases
  leave that out, so their checksums hold.
- **Cost:** Such an output's columns are each copied once more.
- **Test:** `tests/exchange/test_sharing.py::test_a_group_bys_totals_are_sent_as_flat_columns`,
  `tests/exchange/test_layouts.py::test_a_skewed_merge_fits`
