# An original that waits for a second run is taken for a delivered result

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** A result's holder is frozen, and returns while the task is being run again. The
  holder of an unseeded ancestor is then killed. The ancestor fails with `ResultDiverged`, though no
  user has seen any of this. Earlier, all of it was redone.
- **Cause:** `_is_too_late` takes a held result that has a copy, but is not ready, for one that is
  out of reach. An original that waits is in the same state.
- **Fix:** An original that waits for a second run counts as any finished result does: it is redone
  if no user has it, once its other inputs have passed their trial.
- **Since:** A held result is [never undone](../held-results.md), so this can no longer arise.
- **Cost:** None.
- **Test:** `tests/cluster/test_held_results.py::test_an_original_that_waits_for_a_second_run_still_matches_its_input`
