# A stored set of a user's own objects may iterate in another order than on one machine

Status: stated limit

- **Found by:** the fix of a related bug
- **Showed as:** A task lists a set of dataclasses, named tuples or an enum's members that an
  earlier task had shrunk. The order is the same on every run, unless they hash by address.
- **Cause:** Loading builds such a set afresh, in a table of another size.
- **Fix:** [Restoring its table](stored-set-changes-order.md) was built for these too, and undone.
  Their class may name the set, which then [arrived empty](set-named-by-its-class-arrives-empty.md)
  or [under the wrong hash](frozenset-key-is-not-found.md).
  `copy.deepcopy` reorders it too, and the stored order is plain pickle's.
- **Cost:** None.
- **Test:** `tests/serialization/test_views.py::test_a_set_of_instances_is_in_the_order_of_any_copy`
