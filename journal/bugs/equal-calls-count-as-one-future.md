# `wait`, sets and dicts count the futures of equal calls as one

Status: open

- **Found by:** an independent test of the clients and connectors
- **Showed as:** With `futures = [client.submit(abs, x) for x in [1, 2, 1]]`, the results in
  `wait(futures).done` add up to 3, and a dict keyed by the futures has two rows of the three.
  dask.distributed gives 4 and three rows. Nothing is raised. `wait([y, y.persist()]).done` also
  has only half the futures.
- **Cause:** `Handle.__eq__` and `__hash__` go by the result's id, and `futures_of` keeps one future
  for each id and key. On dask.distributed each `submit` gives a future that equals no other, though
  equal calls within one `map` do give one future.
- **Fix:** Not tried yet.
- **Cost:** None.
- **Test:** `tests/found/test_equal_calls_count_as_one_future.py`
