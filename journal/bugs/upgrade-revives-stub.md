# After an upgrade from 0.3, a job whose input had stayed in a process fails

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker of 0.3 is stopped with SIGTERM while it has a generator or another
  unpicklable result. After the upgrade, tasks that take that fail with `PicklingError`. Without the
  spill folder the job finishes.
- **Cause:** 0.3 listed the stub in its catalogue, and it is offered as a result. The fix for [the
  same bug](restart-revives-unpicklable-stub.md) only keeps new stubs out.
- **Fix:** A worker reads the leftovers of up to 1 KiB as it starts, and drops those that are stubs.
- **Cost:** One pass over those small results at each start.
- **Test:**
  `tests/upgrade/test_late_workers.py::test_an_unfinished_job_makes_its_unpicklable_input_again`
