# With no fault, `retry` gives `ResultDiverged`

Status: fixed

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** Two outputs of a graph take one unseeded step. One raises, and the user reads the
  other. `retry` of the first then fails with `ResultDiverged`, which says that the step was lost.
- **Cause:** A task that fails lets its inputs go, though its future is held. The retry makes them
  again, and they come out differently.
- **Fix:** A failed task keeps its shared inputs (`core/scheduler/tasks/retries.py`), and the retry gives them up unless a result that must stand came of them. That is the second attempt below. What ruled it out, a download that must run again, is now marked `repeatable`.
- **Earlier:** Built, and not kept: a failed task held its inputs, up to a 32nd of the cluster's room. The
  test passed, but a retry after the user had mended a file then took the stale input and failed again,
  which is the commoner use. `test_a_retry_reads_an_input_afresh_once_its_file_has_been_mended` guards that.
  A second was built as a prototype, and not kept: the retry gave up the held inputs, unless something made
  from them had been delivered. Both tests passed. But an input that downloads a file and returns its path
  then never ran again, so a retry that succeeds today failed.
  `test_a_retry_downloads_a_cut_file_again_though_its_path_has_been_used` guards that. Running the input again,
  and taking the held one if they differ, was not built: it would silently pair one model with another's
  file, as in [a related bug](original-outlives-its-file.md).
- **Cost:** Up to 1/32 of the cluster's room. Past that, or after a restart, the retry may still raise `ResultDiverged`
- **Test:** `tests/cluster/test_retry_inputs.py::test_a_retry_takes_the_input_that_its_sibling_took`
