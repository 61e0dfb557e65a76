# An unoptimised graph lost the step after a merge

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `to_delayed(optimize_graph=False)` raised `MissingKey`.
- **Cause:** A step with no users was taken for one that is used only inside the merge's task.
- **Fix:** Such a step counts as used by the graph's caller.
- **Cost:** None.
- **Test:** `tests/exchange/test_skew.py::test_a_step_that_nothing_follows_keeps_its_key`
