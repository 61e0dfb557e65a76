# A side effect was repeated if it came just as a task was taken from its machine

Status: fixed

- **Found by:** reading the fix for [crawling machines](../crawling-machines.md)
- **Showed as:** Only in the simulator. A task that crawls, or whose packets get no answer, has its first effect between the worker's look and the kill. It then ran again elsewhere.
- **Cause:** The task went back to the scheduler before its process had been killed. And a task that had just ended had already cleared the record of its commands.
- **Fix:** It goes back only once its process has ended, and the record is read again then. If that shows an effect, it fails and says so, unless it has `retries` or is `repeatable`. Stopping it to look would need a `SIGCONT`, which could undo the guard's stop for the cap or the lease.
- **Test:** `tests/scenarios/test_crawling.py::test_an_effect_just_as_a_leaving_task_is_killed_is_not_repeated`
