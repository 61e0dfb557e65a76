# Nested tasks that have had side effects hang when memory is short

Status: fixed

- **Found by:** an independent test of the fixes to nested tasks
- **Showed as:** Tasks appended to a log, held over 100 MiB each and waited for children, on workers
  of 400 MiB. The job neither finished nor failed, at times beside an idle worker. The last release
  restarted such tasks, and finished or raised `ClusterFull`.
- **Cause:** Two waits still counted on such a restart, which [effects now rule out](growing-task-repeats-side-effects.md).
  A worker on which two tasks waited for memory assumed that one was about to be ousted. And a child
  that found no room was steered to a worker that waiting parents had filled, and waited for its
  pause to end.
- **Fix:** After 30 s, the worker treats several such tasks as it does one (`core/worker/seceding.py`).
  Nothing waits for a worker that is paused by its tasks, if all of those wait for others
  (`Worker.worth_waiting_for`).
- **Cost:** Such tasks fail with `ClusterFull` after 33 s, even if the waiting parent's children are
  elsewhere and would have ended later. A single one already did after 3 s.
- **Test:** the last two tests of `tests/core/test_seceding.py`
