# SIGUSR1 reported success though the results went with a temporary spill folder

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The last worker, with no `--spill-dir`, exited with status 0 and logged no error.
  After the next start, its published unseeded dataset raised `ResultDiverged`. `nodes` did the same.
- **Cause:** A result that was written counted as saved, even in a folder that was about to be removed.
- **Fix:** `Stop` tells a worker whether it holds anything that the state folder lacks. If so, or if
  no `Stop` came in time, a worker of `worker` or `nodes` with no `--spill-dir` logs an error and exits
  with status 3. `LocalCluster` is as before, since it gives such folders to its later workers.
- **Cost:** `Stop` has one more field. The results are still lost, as no folder was given to keep them.
- **Test:** `tests/cli/test_commands.py::test_results_that_go_with_a_temporary_spill_folder_give_status_3`
  and `tests/core/test_departure.py::test_a_dismissed_worker_says_what_may_be_only_in_its_folder`
