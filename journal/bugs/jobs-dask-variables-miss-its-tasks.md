# A job's `DASK_*` variables miss its tasks' `dask.config`

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With `submit --env DASK_...`, the script had the setting and its tasks did not. So it was with `job_environment`.
- **Cause:** Dask reads its variables as it is imported, which a task's process has often done already.
- **Fix:** `task/process/variables` sets them in `dask.config` too, and takes them back with the job's other variables.
- **Cost:** Such a job's processes import Dask, even if its tasks don't.
- **Test:** `tests/cluster/test_kits.py::test_dasks_variables_reach_the_dask_config_of_only_their_jobs_tasks`
