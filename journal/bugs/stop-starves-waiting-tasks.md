# Stopping all workers starves a waiting task whose children need a resource or may run only once

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** A task with a `worker_client`, or a submitted script, has 3 s of tasks to go when all
  workers get SIGUSR1. None is run. After 60 s the workers kill it and exit with 0 and empty logs.
  After the start, the task repeats its rows with no warning, and the script has failed.
- **Cause:** A draining worker was sent no new task, while it waited for its running ones.
- **Fix:** In part. While no worker of its environment is staying, a draining worker runs the tasks of
  the clients in its own tasks and scripts (`core/scheduler/placement/last_work.py`).
  A worker that does kill tasks at its deadline logs that, warns their clients and exits with status 3.
- **Still open:** It does not run those that reserve resources or form a gang, which never reach
  placement, nor those that name another worker, or need an input whose worker has left. Those that
  may run only once are left out on purpose, as the deadline could cut them short, and they hold up
  their client's later tasks. Their parent is still killed at `drain_timeout`. Booking resources on a
  closed worker was not tried. A `scatter` from such a script waits until the deadline too. And since
  these tasks are sent only once a tick, 3,000 tiny ones did not finish within 18 s.
- **Cost:** A stop now takes as long as such a task works, up to `drain_timeout`. These last tasks
  are sent whatever their user's `max_slots`. A stop that kills tasks now exits with 3, where it gave 0.
- **Test:** `tests/core/test_retiring.py::test_the_last_worker_to_be_stopped_runs_only_its_own_tasks_children`,
  and `test_it_also_runs_a_child_that_reserves_a_resource` there, which is expected to fail
