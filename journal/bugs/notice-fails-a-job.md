# A notice makes a job fail where a crash does not

Status: fixed

- **Found by:** a review of the main job on spot machines
- **Showed as:** Six of twelve machines were stopped in good order. The rest filled, and the job failed with `ClusterFull` before replacements came a minute later. If the six vanished instead, it waited.
- **Cause:** Only a worker that might itself come back counted as room on its way.
- **Fix:** Any worker that leaves is a vacancy, until as much memory has joined or `holder_timeout` has passed. A job waits while the cluster would not be nearly full with those filled. So one missing worker of 2,000 delays no failure.
- **Cost:** After a tenth of a cluster has been retired for good, a job that is too large fails up to 180 s later.
- **Test:** `tests/core/test_capacity.py::test_a_job_waits_for_the_replacement_of_a_worker_that_had_notice`
