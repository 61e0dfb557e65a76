# A lost result of over 16 MiB that holds futures can't be made again

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task returns futures that it submitted, with a large value. After its worker has died, the next task that takes it gives `ResultDiverged`, if something made from it has been delivered.
- **Cause:** A second run makes other futures. Only a result of up to 16 MiB that holds any is saved in the state folder.
- **Fix:** A larger one is saved too, if its user then takes at most a quarter of its `state_quota` and of the disk's room. So a job that works today is not refused for it. Comparing futures by name would be wrong for unseeded calls, whose names are equal and whose values are not.
- **Cost:** Such a result is used or delivered only once it has been copied to the state folder. Without that room, its loss still gives the error.
- **Test:** `tests/cluster/test_remade_values.py::test_a_large_value_with_futures_that_it_submitted`
