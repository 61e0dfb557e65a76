# A worker that restarts with a much smaller cap can run nothing

Status: fixed

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A worker of 512 MiB saved 90,000 results of 200 bytes at SIGTERM, and started again
  with 96 MiB. It paused with "holds too many results", and tasks failed with `ClusterFull`. 0.3 ran
  them, and so does a cap of 128 MiB. Nothing is lost: a later start with 512 MiB had all 50 that
  were sampled.
- **Cause:** It listed only as many copies as take half of its memory, but it had made a record and
  several table entries for every row before choosing. What those left behind was 19 MiB of overhead.
- **Fix:** The catalogue reads only the rows that will be listed. The others stay in the file, and
  their space is kept as a few ranges. The same start now has an overhead of 33 MiB.
- **Cost:** A catalogue with more rows than can be listed is read twice.
- **Test:** `tests/deploy/test_nodes.py::test_a_worker_runs_tasks_after_a_restart_with_a_much_smaller_cap`,
  `tests/runtime/test_spill.py::test_copies_that_there_is_no_room_to_list_keep_their_rows_and_their_space`
