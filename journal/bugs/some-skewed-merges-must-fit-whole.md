# A skewed merge that can't be sliced exactly must fit whole

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `TaskMemoryError`, where one machine with more memory answers, if a skewed merge's
  keys are of the kinds that [the rules](../batches.md#what-is-left-whole) list: two indexes of objects other than dates,
  for example. It is so too if the partition is written as JSON that is indented or not in lines.
- **Cause:** For these keys pandas' order, labels or types depend on the whole of each side.
- **Fix:** Slices were tried for intervals, for -0.0 and for indented JSON, and did not give Dask's
  result. Keys that are levels of one side's `MultiIndex` are now sliced, up to 32 partitions. Such
  frames travel as pickles, each of which had been counted as one row. Beyond 32 the exchange follows
  Dask's stages, whose outputs must fit as frames, though what the merge makes of them is sliced. The same now holds for two indexes of dates, and for a
  merge on columns or on one index that keeps labels which are objects.
  Any other pickle of over 8 KiB is now counted too, and columns of intervals get their type from one row of each key.
  Their first test could never have passed, as Dask raises an error when it describes intervals. What still can't be sliced
  exactly is [paged](../paging.md), and no longer fails.
- **Cost:** A merge loads such pickles once more, to count their rows.
- **Test:** `tests/exchange/test_skew.py::test_an_outer_merge_on_intervals_is_sliced`
