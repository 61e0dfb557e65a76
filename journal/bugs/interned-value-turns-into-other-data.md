# A value that loading kept in a module turned into other results' bytes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A model whose `__reduce__` interns it gave a mean of 7 for 1 in a later job.
- **Cause:** A trial load mapped the store, and nobody checked that the map had been let go.
- **Fix:** Whatever is still in use after a trial load, even a failed one, is copied out of the store.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_value_that_loading_keeps_in_a_module_stays_itself`
