# A backup from just before a crash is not known to lack the last work

Status: open

- **Found by:** a reading of how work is stamped
- **Showed as:** A backup is made, more work is accepted, and the scheduler is killed, all within 2 s. On that backup the next scheduler takes itself for the latest, so workers delete that work's results. If the later folder is then put back, they are computed again, or give `ResultDiverged`. Published work is not affected, since publishing has a stamp of its own.
- **Cause:** Accepted work is stamped at most every 2 s (`Names.work_accepted`), since each stamp goes to every worker.
- **Fix:** Not tried. A `Run` could carry the number of the write that has its batch, for the worker to remember, but that adds to every task's path.
- **Cost:** none
- **Test:** `tests/core/test_state_folder.py::test_a_folder_is_known_to_lack_work_that_came_just_before_a_crash`
