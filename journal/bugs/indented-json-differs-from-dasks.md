# `to_json(indent=2)` wrote other bytes than Dask's

Status: fixed

- **Found by:** an independent test of the writers of skewed partitions
- **Showed as:** Other white space, in a partition of over 100,000 cells.
- **Cause:** It was written in slices, and pandas begins and ends each indented text with its own
  line breaks.
- **Fix:** Indented JSON is written whole.
- **Cost:** Its text must fit the cap.
- **Test:** `tests/exchange/test_writers.py::test_json_in_slices`
