# Stopping all workers starves a waiting task whose children need a resource or may run only once

Status: stated limit

- **Found by:** an independent test of the operator's tools
- **Showed as:** A task with a `worker_client`, or a submitted script, has 3 s of tasks to go when all
  workers get SIGUSR1. None is run. After 60 s the workers kill it and exit with 0 and empty logs.
  After the start, the task repeats its rows with no warning, and the script has failed.
- **Cause:** A draining worker was sent no new task, while it waited for its running ones.
- **Fix:** While no worker of its environment is staying, a draining worker runs the tasks of
  the clients in its own tasks and scripts (`core/scheduler/placement/last_work.py`).
  A worker that does kill tasks at its deadline logs that, warns their clients and exits with status 3.
  That now includes those that reserve resources or may run only once, and they are sent at each turn,
  not each tick. `once` tasks were first left out, as the deadline could cut one short. But that made
  it certain that their parent was killed.
- **Limit:** It runs no gang, no task that names another worker, and none whose input has left with
  another worker. Nor does it take a `scatter`. Their parent is killed at `drain_timeout`, with a warning.
- **Cost:** A stop now takes as long as such a task works, up to `drain_timeout`. These last tasks
  are sent whatever their user's `max_slots`. A stop that kills tasks now exits with 3, where it gave 0.
- **Test:** `tests/core/test_retiring.py::test_the_last_worker_to_be_stopped_runs_only_its_own_tasks_children`,
  and `test_it_also_runs_a_child_that_reserves_a_resource_or_runs_once` there
