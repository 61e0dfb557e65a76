# An unmarked call's effect is repeated with the chain that it is fused into

Status: open

- **Found by:** a review of fusion
- **Showed as:** A `delayed` call adds rows and returns their count. Its only user makes a large
  result, which is lost. The rows are added again, with no error.
- **Cause:** The two calls are one task, so the count is never a result that could be kept.
- **Fix:** A chain ends at a call that is `once` or returns nothing. Ending it at every `delayed` call
  makes such jobs [two to five times slower](../writers.md#fusion). A task process could instead end
  a chain at a step that is seen to have an effect, and report that step's result.
- **Cost:** none
- **Test:** `tests/cluster/test_effects_in_chains.py::test_the_effect_is_not_repeated[unmarked]`
