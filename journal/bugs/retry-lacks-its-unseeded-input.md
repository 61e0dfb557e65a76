# With no fault, `retry` gives `ResultDiverged`

Status: open

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** Two outputs of a graph take one unseeded step. One raises, and the user reads the
  other. `retry` of the first then fails with `ResultDiverged`, which says that the step was lost.
- **Cause:** A task that fails lets its inputs go, though its future is held. The retry makes them
  again, and they come out differently.
- **Fix:** not tried
- **Cost:** none
- **Test:** `tests/found/test_retry_lacks_its_unseeded_input.py::test_a_retry_takes_the_input_that_its_sibling_took`
