# A bag of one partition with its own generators can't be reduced twice

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** `bag.sum()` and then `bag.max()` raises `LimitExceeded`, which advises `rng.spawn(n)`, though that was used. So does a delayed draw that is computed again as `Item.from_delayed`. 0.3 computed both.
- **Cause:** `Naming.name_of` in serialization/generators.py takes any new key that is a string for a new delayed call. A task that is fused with its reduction has such a key too.
- **Fix:** A bag's tasks are never taken for delayed calls.
- **Cost:** None.
- **Test:** `tests/client/test_bag_values.py::test_a_bag_of_spawned_generators_can_be_reduced_twice`
