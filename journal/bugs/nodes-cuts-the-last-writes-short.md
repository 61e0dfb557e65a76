# `nodes` kills workers that are still writing their results

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** SIGTERM to `nodes`, with more in memory than the disk takes by 10 s after
  `drain_timeout`. It says that they did not drain in time, and the rest is lost: 41 of 80 results.
  A plain `worker` saves all of them.
- **Cause:** `cli/groups.py` gives up at `drain_timeout + EXIT_SECONDS`, and closing the supervisor
  sends SIGINT.
- **Fix:** `nodes` waits for its workers. Each gives up by itself on a disk that makes no progress.
- **Cost:** `nodes` also waits for a worker that is frozen. Ctrl-C still ends all at once.
- **Test:**
  `tests/deploy/test_nodes.py::test_nodes_waits_for_a_worker_that_is_still_writing`
