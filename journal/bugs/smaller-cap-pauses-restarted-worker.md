# A worker that restarts with a much smaller cap can run nothing

Status: open

- **Found by:** an independent test of the fixes to spill disks and the cap
- **Showed as:** A worker of 512 MiB saved 90,000 results of 200 bytes at SIGTERM, and started again
  with 96 MiB. It paused with "holds too many results", and tasks failed with `ClusterFull`. 0.3 ran
  them, and so does a cap of 128 MiB. Nothing is lost: a later start with 512 MiB had all 50 that
  were sampled.
- **Cause:** Not confirmed. Its overhead was 47 MiB, against 40 on 0.3, and `Catalogue.load` now
  builds more tables. `Enrolment.restore` decides how many copies to list before any overhead has
  been measured.
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_smaller_cap_pauses_restarted_worker.py`
