# `scatter` waits for ever for a larger worker that was killed

Status: fixed

- **Found by:** an independent test of the fixes to waits for absent workers
- **Showed as:** The largest worker is killed while idle. `scatter` of a value that fits no other
  worker never returns, even with a `timeout`. It should fail 30 s after that worker has ended, as it
  does if the worker was retired. Earlier, it failed at once.
- **Cause:** `Failures.suspects` lists only the absent workers that tasks wait for. One that an
  order waits for is never looked for, so it is never seen to have ended.
- **Fix:** The process of a worker that a value waits for is looked for too.
- **Cost:** None.
- **Test:** `tests/client/test_broken_links.py::test_scatter_does_not_wait_for_ever_for_a_larger_worker_that_was_killed`
