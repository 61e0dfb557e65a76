# `retire` deadlocks with a script whose tasks need that worker

Status: fixed

- **Found by:** the simulator, with `--teams`. It was in no release.
- **Showed as:** `retire`, the script and its tasks all waited for ever.
- **Cause:** A retiring worker waits for its script if any other worker stays. That one could be another
  team's, or lack the resource that the tasks ask for.
- **Fix:** The retirement is given up, as that of a cluster's last worker is.
- **Cost:** none
- **Test:**
  `tests/core/test_environments.py::test_a_teams_last_worker_stays_for_the_tasks_of_its_script`,
  `tests/sim/test_teams.py`
