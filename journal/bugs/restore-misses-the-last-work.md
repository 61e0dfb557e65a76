# A backup from just before a crash is not known to lack the last work

Status: fixed

- **Found by:** a reading of how work is stamped
- **Showed as:** A backup is made, more work is accepted, and the scheduler is killed, all within 2 s. On that backup the next scheduler takes itself for the latest, so workers delete that work's results. If the later folder is then put back, they are computed again, or give `ResultDiverged`. Published work is not affected, since publishing has a stamp of its own.
- **Cause:** Accepted work was stamped at most every 2 s (`Names.work_accepted`), since each stamp went to every worker.
- **Fix:** Every write that has new work has a stamp. A worker gets it in the next frame that it is sent anyway. Work goes out ahead of the disk, and a stamp must not, so a worker that was sent anything in between gets one more frame. The rest still hear within 2 s.
- **Cost:** Nothing for each task. One more row in a write that has a batch, and at most one frame for each such write to each worker that was sent mail during it. A loop of `submit` and `result` pays most: 3.7 to 8.6 ms a call, median 5.0, beside 3.3 to 5.6, median 4.1 (eight alternating runs on a loaded machine). 15,000 calls at once took 2.6 to 3.2 s, beside 3.0 to 3.5.
- **Test:** `tests/core/test_state_folder.py::test_a_folder_is_known_to_lack_work_that_came_just_before_a_crash`
