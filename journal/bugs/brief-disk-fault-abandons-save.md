# A stopping worker gives up its results at the first failed write

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** The only worker gets SIGTERM while its spill disk is full for 8 s. With 60 s of
  `drain_timeout` left, it exits after 0.1 s, with status 0 and an empty log. All 50 unseeded
  results in its memory are lost.
- **Cause:** `Departure._save` takes each copy off its list whether or not the write began or
  succeeded, and reports the end as soon as the list is empty.
- **Fix:** What the disk refused is tried again each second until `drain_timeout`. A worker that
  exits with results unsaved logs how many, and why.
- **Cost:** A worker whose disk stays full takes all of `drain_timeout` to stop.
- **Test:**
  `tests/cluster/test_sick_disks.py::test_a_stopping_worker_waits_for_its_disk`
