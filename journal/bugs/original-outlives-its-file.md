# After a pause, a job returns one unseeded model while its file holds another

Status: fixed

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** `delayed(save)(delayed(train)())` has finished, and its worker is frozen or cut off
  for over 4 s. Both steps run again elsewhere, and write the file from a new model. The worker
  returns, and the future gives the first model. Nothing warns of it.
- **Cause:** The steps are fused, so the new model is judged only after it has been saved.
  `Outcomes.done` then discards it for an original that is back, or the task waits for the original
  if a user has that. One task that both draws and saves does the same.
- **Fix:** A model of up to 256 KiB is [kept](../finished-work.md), since its task was seen to write. For a larger one, a differing run that wrote disputes the original, so the future raises `ResultDiverged`.
- **Earlier:** Built, and not kept: the second run's result counted if nothing had come of the first.
  That cured the case in which the worker returns during the run. But it gives up a confirmed result
  that is at hand, so a task that had taken rows from a queue would return none, and it failed
  `test_an_original_is_ready_once_the_second_run_has_finished`. The scheduler can't tell the two
  kinds of task apart. Once a user has the first result, no choice makes it agree with the file.
- **Cost:** Such an original is [withheld](second-run-deletes-a-dataset.md) even if its worker returns. A write that the gate misses is not covered
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_saved_model_is_the_one_that_is_returned`
