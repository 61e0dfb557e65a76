# `client.datasets[name] = value` publishes nothing with an asynchronous client

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** The assignment returned, with only Python's warning of a coroutine that was never awaited, and no dataset existed. Dask raises `TypeError`.
- **Cause:** `Datasets.__setitem__` (`client/datasets.py`) drops the coroutine that `publish_dataset` gives.
- **Fix:** It raises `TypeError`, as Dask does.
- **Cost:** none
- **Test:** `tests/client/test_callbacks.py::test_an_assignment_publishes_or_raises`
