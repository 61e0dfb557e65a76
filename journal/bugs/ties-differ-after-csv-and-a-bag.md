# Ties differ after a frame goes through a bag or an array

Status: fixed

- **Found by:** an independent test of dataframes, with random jobs
- **Showed as:** `read_csv(...).to_bag().to_dataframe().set_index("k")` has other divisions than on one machine, so rows with equal keys come in another order. So it is through `to_dask_array`, and for Parquet that has first been filtered, shuffled or merged. Through `to_delayed` they are the same.
- **Cause:** Dask seeds its sampling with a token of the bag's whole graph. `to_bag` and `to_dask_array` copy the frame's graph, which has our own tasks, and left no twin of it.
- **Fix:** Both leave a twin that has Dask's own graph of the frame. It is built only if a sort needs its seed: after a shuffle of 300 partitions, the client then takes 2.2 CPU seconds for 0.8.
- **Test:** `tests/libraries/test_ties_through_bags.py::test_divisions_are_one_machines`
