# A worker that is stopped exits at `drain_timeout` with results unwritten

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** What a worker can't hand over within `drain_timeout` should go to its spill folder.
  With `--drain-timeout 0`, 8 of 8 results were lost; with 1 s and 3.2 GB, 65 of 200. The status is
  0 and the log is empty. By arithmetic the default loses results too, once memory takes over 30 to
  60 s to write (16 GB at 250 MB/s).
- **Cause:** `core/worker/departure.py` lets the worker exit at the deadline, whatever `_save` has
  left to write.
- **Fix:** The deadline ends the wait for tasks and the scheduler. Writing goes on until it is done,
  or the disk finishes nothing for 5 s and as long as its writes would take at 10 MiB/s.
- **Cost:** A worker may exit later than `drain_timeout`.
- **Test:** `tests/cluster/test_draining.py::test_what_is_not_handed_over_in_time_is_written`
