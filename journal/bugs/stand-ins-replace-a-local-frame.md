# A frame that is persisted without the cluster gets stand-ins for its partitions

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A frame is persisted, filtered, persisted and sorted on the cluster. While it is still
  referred to, the same steps on a local scheduler compute to a series of `_Value` objects, or raise
  `TypeError`. 0.3 was right.
- **Cause:** `seeds._renamed` keeps the expression that one machine would hold, with stand-ins for
  values. It has the local frame's name, and Dask gives out the living expression of each name.
- **Fix:** Expressions with stand-ins are built without being entered in Dask's table of living
  expressions.
- **Cost:** none
- **Test:** `tests/client/test_second_persist.py::test_a_frame_that_the_cluster_sorted_can_be_made_here_too`
