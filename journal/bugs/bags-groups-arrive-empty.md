# A bag's groups arrived empty

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** Totals of the `itertools.groupby` groups that a partition yielded were 0. Batches
  by `islice`, and closures over the loop's variable, were wrong too.
- **Cause:** The partition was drained before anything had read its items.
- **Fix:** A group is read as it is yielded, and is replayed as empty once the next is taken. A
  closure is given its old values too. A partition with any other item that reads from its source is not
  drained, and stays in its process.
- **Cost:** A task that takes two such partitions, as `repartition` may, fails with the error for
  results in two processes.
- **Test:**
  `tests/client/test_bag_iterators.py::test_items_that_depend_on_their_partitions_progress`
