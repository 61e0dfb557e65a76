# A restored backup clears a finished job's output, and refills only part

Status: open

- **Found by:** reasoning about [a full state disk](told-work-reruns-after-a-full-disk.md), and then a run of real processes
- **Showed as:** A backup was taken while a job was about to clear a folder and write 40 files. The job finished, its client closed, and 3,000 other tasks ran. Once the backup was restored, with a `client_grace` of 3 s, 14 files were left. Nobody got an error. With 1 other task, all 40 stayed.
- **Cause:** The backup has the job as unfinished, and its worker remembers only 1,024 finishes. The scheduler runs the job while it waits for the client, and drops the rest when the grace ends.
- **Fix:** None yet. After a start, a job that only its client wants could begin no task until that client is back. That has not been tried.
- **Way round:** Take backups while no job that writes is unfinished. After a restore, check the output of those that were.
- **Test:** `tests/core/test_forgotten_finishes.py::test_a_restored_job_whose_client_is_gone_is_not_begun_and_then_dropped`
