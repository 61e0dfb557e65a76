# Small results ignore the quota if they come from many jobs

Status: fixed

- **Found by:** an independent test of the fixes to the scheduler's core
- **Showed as:** A user kept 13 MiB of 900-byte results under a quota of 2, from maps of 500.
- **Cause:** Small results were held back once their group had 1 MiB, and each job has groups of its own.
- **Fix:** The 1 MiB is for all of a user's groups that have one name.
- **Cost:** One more pass over the groups of users with a set quota, at each count.
- **Test:** `test_small_results_of_many_jobs_keep_to_a_quota` in `tests/core/test_capacity.py`
