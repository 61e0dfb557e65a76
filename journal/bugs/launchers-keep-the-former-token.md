# After a change of the token, Slurm's new jobs were refused

Status: fixed

- **Found by:** reading the fix for [a supervisor's workers](supervisor-keeps-the-former-token.md)
- **Showed as:** After `token finish`, a `SLURMCluster`'s new jobs had the former token. So had `cluster.dashboard_link`, and the token files and restarted schedulers of `up --standbys`.
- **Cause:** Each took the token once, at the start.
- **Fix:** They ask their supervisor for it, and files are written again when it changes. A job that was already in Slurm's queue has the former one, unless there is a `shared_temp_directory`. It ends, and is replaced.
- **Test:** `tests/deploy/test_slurm_cluster.py::test_a_job_that_follows_a_change_of_the_token_joins`, `tests/standby/test_second_up.py::test_its_token_files_follow_a_change`
