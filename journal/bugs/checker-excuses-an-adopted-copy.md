# The fault tests' checker can miss the drop of a last copy that an overtaken run made

Status: fixed

- **Found by:** an independent test of the fixes to the fault tests
- **Showed as:** In a made-up record, both runs of a task reported, the later one's copy was freed, and the other was used and freed too. The checker gave no `last-copy`. The scheduler was not seen to do this.
- **Cause:** `_overtaken` in `faults/copies.py` notes a use only until the later run has finished.
- **Fix:** The excuse also ends when that copy vouches for another, or when its result is used while no copy of a later run is left.
- **Cost:** None.
- **Test:** `tests/faults/test_checks.py::test_nor_may_one_that_was_first_used_after_the_later_run_had_finished`
