# A cancelled run committed half an object, through a future that was cancelled with it

Status: fixed

- **Found by:** a test of stopping
- **Showed as:** A task copied its client's futures to S3, and had a local log open. All were
  cancelled together, and the object was committed with one part of two.
- **Cause:** The run was [spared for its file](../stopping.md), and the future raised `CancelledError`.
- **Fix:** Before it raises that, a task asks its worker, which kills a stopped run. Answering at
  once was not enough, as the client can hear first. So the worker answers after its next renewal,
  which follows the order to stop on the same link.
- **Cost:** One round trip to the scheduler for each such error in a task.
- **Test:** `tests/cluster/test_stopping.py::test_a_run_is_not_unwound_by_a_future_that_is_cancelled_with_it`
