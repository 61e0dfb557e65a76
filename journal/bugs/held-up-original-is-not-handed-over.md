# A drain leaves behind an original that waits for a second run

Status: fixed

- **Found by:** an independent test of the fixes to second runs
- **Showed as:** The holder of an unseeded result is frozen, and returns while the task is being run
  again. It then gets SIGTERM. It hands nothing over, and exits after `drain_timeout`. Tasks that
  need the result fail with `ResultDiverged`. `retire` fails after 30 s instead, and says that no
  other worker has room. Earlier, the result moved at once.
- **Cause:** `Claims._judge` puts such a copy on record without making it ready, and only ready
  results are copied.
- **Fix:** An original whose worker retires is made ready at once, and so is handed over.
- **Cost:** If that worker was also away just before, the result can be delivered while its file is
  still being rewritten.
- **Test:** `tests/cluster/test_draining.py::test_an_original_that_waits_for_a_second_run_outlives_a_sigterm`
