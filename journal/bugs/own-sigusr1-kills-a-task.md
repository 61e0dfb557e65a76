# A task that handles SIGUSR1 is killed by it, if it has a child process

Status: fixed

- **Found by:** an independent test of the fixes to stopping workers
- **Showed as:** `kill -USR1` of one such task started it again. One whose server signalled that it was ready failed with `KilledWorker`. Both worked in the last release.
- **Cause:** SIGUSR1 had become [a stop signal](dismissal-kills-tasks.md), which kills a task with programs whatever its handler.
- **Fix:** A task's own handler of SIGUSR1 is simply called.
- **Cost:** If the signal goes to every process, such a task sees its programs end, as it does on one machine and did in the last release.
- **Test:** `tests/cluster/test_draining.py::test_a_task_with_a_program_can_use_sigusr1_for_itself`
