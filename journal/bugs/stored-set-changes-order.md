# A stored set may iterate in another order than on one machine

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task that lists a set which an earlier task had shrunk. The order is the same on
  every cluster.
- **Cause:** Loading builds the set afresh, in a table of another size.
- **Fix:** Not tried yet. Python offers no way to restore a set's table.
- **Cost:** None.
- **Test:** `tests/serialization/test_views.py::test_a_set_keeps_its_order`
