# A stopped writer overwrote the successful rerun

Status: fixed

- **Found by:** independent tests of the connectors and of daily work
- **Showed as:** Seconds after a second `to_parquet` had returned, a file had the first job's rows.
  It took an error or Ctrl-C with a log, a live value or a plugin; a short cut; or SIGTERM to the
  script. An instant retry also failed as it cleared the folder.
- **Cause:** Nothing ordered the two jobs. A stopped task may be left to finish, a worker that is
  cut off hears no order, and a lost client's job runs on for its grace.
- **Fix:** [The later write waits](../later-writes-wait.md) for every such writer of its target.
- **Cost:** A rerun may wait for a minute, or for an absent client's job.
- **Test:** `tests/libraries/test_reruns.py`, `test_later_writes.py` and
  `tests/core/test_stopped_writers.py`
