# `Bag.to_delayed(optimize_graph=False)` drops the bag's annotations

Status: open

- **Found by:** an independent test of the fixes to clients and graphs
- **Showed as:** Partitions annotated with `workers=[...]` run on any worker, with no error. 0.3
  obeyed the annotation.
- **Cause:** `_to_delayed` flattens the graph into one new layer, which has no annotations of any
  kind.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_to_delayed_loses_annotations.py::test_delayed_partitions_run_where_their_bag_was_told_to`
