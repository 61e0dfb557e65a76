# `Bag.to_delayed(optimize_graph=False)` drops the bag's annotations

Status: fixed

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** Partitions annotated with `workers=[...]` run on any worker, with no error. 0.3
  obeyed the annotation.
- **Cause:** `_to_delayed` flattens the graph into one new layer, which has no annotations of any
  kind.
- **Fix:** `to_delayed` leaves the graph as it is, and only notes the bag's name. A partition of
  that name is drained where it leaves its task.
- **Cost:** None.
- **Test:**
  `tests/client/test_bag_values.py::test_delayed_partitions_run_where_their_bag_was_told_to`
