# A lost result of over 16 MiB that holds futures can't be made again

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task returns futures that it submitted, with a large value. After its worker has died, the next task that takes it gives `ResultDiverged`, if something made from it has been delivered.
- **Cause:** A second run makes other futures. Only a result of up to 16 MiB that holds any is saved in the state folder.
- **Fix:** Not tried. Comparing futures by name would be wrong for unseeded calls, whose names are equal and whose values are not. Saving results of any size would let a job that works today fill its user's `state_quota`.
- **Cost:** none
- **Test:** `tests/cluster/test_remade_values.py::test_a_large_value_with_futures_that_it_submitted`
