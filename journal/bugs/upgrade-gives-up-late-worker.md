# After an upgrade from 0.3, a worker that is over 30 s late is not waited for

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** Stop 0.3's scheduler and then its workers. Start 0.4, with one worker later than
  the rest. After 30 s, a job that needs an irreplaceable result from that one's spill folder fails
  with `ResultDiverged`. The results can be read again once it is back. From a folder of 0.4 the job
  waits, and `status` names the worker.
- **Cause:** `Absences.restarted` knows only `Shelf.WORKER`, which 0.3 did not write, and ignores
  the roster that it did.
- **Fix:** The first scheduler to lead an earlier format's folder gives each name on its roster a
  row of `Shelf.WORKER`, in the write that records its start.
- **Cost:** A job that needs such a result waits for a worker that is gone, until `retire --gone`.
- **Test:**
  `tests/upgrade/test_late_workers.py::test_a_job_waits_for_a_worker_that_is_upgraded_late`
