# Ties come in another order than one machine's after a second `persist`

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After persist, filter, persist, `set_index` and `sort_values` order equal keys
  otherwise, so "the first row of each key" keeps other rows. The order is the same on every run.
- **Cause:** Dask seeds its sampling with a hash of the frame's whole history, which includes the
  values of the first persisted frame. Those may have been released by then.
- **Fix:** Not tried yet. The hash would have to be taken at each `persist` of persisted data, or
  the first frame made again for it.
- **Cost:** Either way, another pass over the data.
- **Test:** `tests/graph/test_seeds.py::test_ties_come_in_one_machines_order`
