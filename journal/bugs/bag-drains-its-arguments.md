# A delayed iterator that a bag's function took as an argument was listed

Status: fixed

- **Found by:** an independent test of one machine's answers
- **Showed as:** `itertools.repeat` as a delayed argument of `map_partitions` gave `TaskMemoryError`,
  and a database cursor arrived as a list's iterator. 0.3 did the same.
- **Cause:** Every task in a bag's graph was taken to make a partition.
- **Fix:** A delayed call counts only if `from_delayed` takes it (`graph/bags.py`).
- **Cost:** Such a generator stays in its process, as any other task's does.
- **Test:** `tests/client/test_bag_values.py`
