# An iterator that is passed to a bag's function as a delayed value is drained

Status: open

- **Found by:** an independent test of the clients and connectors
- **Showed as:** `bag.map_partitions(f, delayed(itertools.repeat)("x"))` fills a worker and raises
  `TaskMemoryError`, though one machine and dask.distributed give the answer. A delayed database
  cursor reaches `bag.map` as a `list_iterator`, so the function raises `AttributeError`.
- **Cause:** `graph.bags.partitions_of` takes every task in a bag's graph for a partition, its
  delayed arguments too, and `partitions.copied` lists any lazy or unpicklable iterator.
- **Fix:** Not tried yet.
- **Cost:** None.
- **Test:** `tests/found/test_bag_drains_its_arguments.py`
