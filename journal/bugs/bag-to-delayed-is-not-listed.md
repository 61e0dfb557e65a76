# Partitions from `Bag.to_delayed()` could not leave their process

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A call that took several generator partitions failed with `LimitExceeded`.
- **Cause:** A bag was known only by its optimiser, which delayed values don't have.
- **Fix:** `to_delayed` notes the bag's name, by which its partitions are then known.
- **Cost:** None.
- **Test:**
  `tests/client/test_bag_iterators.py::test_partitions_that_are_taken_as_delayed_values_can_move`
