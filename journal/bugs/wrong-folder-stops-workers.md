# A few seconds on the wrong state folder ended every worker

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The empty folder had another token, so workers exited with status 2, and lost what
  was in memory.
- **Cause:** A wrong token was final, even for a worker or client that had been using it.
- **Fix:** Once a token has worked, its refusal is waited out. A worker that must exit (another
  protocol or Python, a namesake, `death_timeout`) first writes its results to its spill folder.
- **Cost:** After a deliberate change of token, workers wait, with one warning, until they are
  restarted, and clients for 10 minutes.
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_workers_and_clients_wait_out_a_scheduler_with_another_token`,
  `tests/cluster/test_wrong_starts.py::test_a_worker_that_is_turned_away_for_good_first_writes_its_results_out`
