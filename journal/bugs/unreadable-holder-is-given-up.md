# Work that needs a copy which can't be read fails after five minutes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A connected worker has the only copy of a result that can't be made again, and its
  port is blocked or its disk fails its reads. After five minutes, tasks that need it get `DataLost`
  or `ResultDiverged`. The copy is kept, and can be used once it is readable.
- **Cause:** `HOPELESS_SECONDS` ends the wait, in `core/scheduler/workers/reachability.py` and
  `absences.py`.
- **Fix:** No time ends the wait. `status` names it, and `retire --gone` ends it for a connected
  worker too. A worker lists the copies that it has set aside on each new link, and reports one that
  proves damaged.
- **Cost:** After a bad sector, work that needs such a result waits for an operator or its own
  timeout.
- **Test:**
  `tests/core/test_generations.py::test_a_reader_waits_for_as_long_as_the_only_copy_is_there`,
  `tests/cluster/test_sick_disks.py::test_the_wait_is_named_outlives_a_restart_and_can_be_ended`
