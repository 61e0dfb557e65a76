# Scripts' output and jobs' records are lost after a full state disk

Status: fixed

- **Found by:** the record checker, and then an independent test of the promises, under faults
- **Showed as:** A script's stored output was empty after a full disk and a later restart. In one run of all faults, 11 of 66 finished jobs were missing from the history.
- **Cause:** A row is replaced by a deletion and an insertion. After a failed write the journal left out the insertion alone, for good, and called the write done. Nor was any job's record written while the disk had under 8 MiB free.
- **Fix:** Output is never left out. Up to 512 KiB of jobs' records are written with their jobs' ends even on a short disk. Further ones are put off with both of their halves, and written once there is room (`runtime/scheduler/state/journal_shortage.py`).
- **Cost:** A script's output waits for the disk. Records that are put off are lost if the scheduler stops before there is room, since writing them could use up the room that deletions need.
- **Test:** `tests/runtime/test_journal.py::test_a_row_of_history_stays_until_its_replacement_fits`, `tests/core/test_history.py::test_a_job_that_ends_on_a_nearly_full_disk_is_in_the_history_after_a_restart`
