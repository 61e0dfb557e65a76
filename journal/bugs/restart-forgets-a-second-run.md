# After a scheduler's restart, a result that returns is used while its inputs are rewriting files

Status: fixed

- **Found by:** the fix of a related bug. An independent test then showed it on the real system.
- **Showed as:** a result's worker is given up, and a task that it was made from starts again. The scheduler restarts, and both workers come back. The result is ready at once, though that run may have its files half written.
- **Cause:** the journal has neither which results were lost nor which second runs are unfinished.
- **Fix:** The journal says of each task whether it is being made again, and to which process a run of that was sent (`Fact.REMAKING`). A restart holds up the lost results that follow from such runs. Holding up all that follows from a second run would also run again the inputs of results that were never lost.
- **Cost:** three small journal entries for each task that is made again
- **Test:** `tests/core/test_rerun_across_restart.py::test_an_original_waits_for_the_second_run_of_its_input`, `tests/cluster/test_rewritten_files.py::test_a_reader_finds_every_row_after_a_restart`
