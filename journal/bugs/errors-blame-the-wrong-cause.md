# Three errors blamed the wrong cause

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** Another cluster's future "has been released". A closed client's frame said to leave out `scheduler=`. A script's `lru_cache` function was not found on the worker.
- **Cause:** The first two each have two causes, and named one. Such a function was pickled by name.
- **Fix:** They name both. The function goes by value, with an empty cache.
- **Test:** `tests/client/test_slips.py::test_errors_name_another_cluster_and_a_closed_client`
