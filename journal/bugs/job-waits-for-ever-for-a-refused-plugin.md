# A job waits for ever where every disk refuses its plugin

Status: fixed

- **Found by:** an independent test of sick spill disks
- **Showed as:** A cluster had a plugin, and its only worker joined with a full spill disk. A task was still waiting after 150 s, though `full_timeout` was 15 s.
- **Cause:** The worker paused, but did not say that it was out of room, so the scheduler expected the pause to end.
- **Fix:** It says so, and the job fails with `ClusterFull` and the disk's error.
- **Test:** `tests/cluster/test_plugin_on_a_full_disk.py::test_a_job_fails_where_no_disk_takes_its_plugin_and_the_next_runs_once_one_does`
