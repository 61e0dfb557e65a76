# A spill disk that was once full makes a later clean restart lose results

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A spill disk is full for 1 s while its worker spills. Later, with room to spare,
  the worker gets SIGTERM, exits with status 0 and starts again in the same folder. 27 to 82 of
  2,000 unseeded results are gone, and give `ResultDiverged`. If the disk was full when the worker
  first started, all 2,000 are gone.
- **Cause:** `Catalogue._write` drops the rest of its rows at the first error, and nothing writes
  them again, not even the exit. If the first row is lost, the next start takes the file for another
  format and truncates the spill file.
- **Fix:** Rows that the disk refuses are kept and tried again at each tick, and for `drain_timeout`
  at the exit, which logs any that are lost. The file has 1 MiB set aside ahead of its end. A start
  moves no rows, and reads them even if the first is missing.
- **Cost:** 1 MiB of disk for each worker. The format is unchanged.
- **Test:**
  `tests/cluster/test_sick_disks.py::test_a_worker_that_started_on_a_full_disk_keeps_its_results`
