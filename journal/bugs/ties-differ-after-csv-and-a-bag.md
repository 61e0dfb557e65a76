# Ties differ after a frame goes through a bag or an array

Status: open

- **Found by:** an independent test of dataframes, with random jobs
- **Showed as:** `read_csv(...).to_bag().to_dataframe().set_index("k")` has other divisions than on one machine, so rows with equal keys come in another order. So it is through `to_dask_array`, and for Parquet that has first been filtered, shuffled or merged. Through `to_delayed` they are the same.
- **Cause:** From reading: Dask seeds its sampling with a token of the bag's whole graph. `to_bag` copies the frame's graph, which has our own tasks, and neither `seeds._to_bag` nor `_to_array` leaves a twin of it.
- **Fix:** None yet. Those could give it a twin that is built from Dask's own graph of the frame.
- **Test:** `tests/libraries/test_ties_through_bags.py::test_csv_that_went_through_a_bag_has_one_machines_divisions`
