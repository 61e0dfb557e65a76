# A job's last task was sent to each next machine to be lost

Status: fixed

- **Found by:** the simulator, which replaced the oldest of eight machines every 6 s
- **Showed as:** One task was lost eight times in a row, and two shuffles took 138 s where 80 is usual.
- **Cause:** It went to the worker that had been idle longest, which was the oldest.
- **Fix:** A task that was lost with its worker goes to the youngest idle one. Putting all idle workers in that order after a loss did not help: the youngest then made the lost blocks, and the oldest was first again.
- **Test:** `tests/core/test_placement.py::test_a_lost_workers_task_goes_to_the_youngest_idle_worker`
