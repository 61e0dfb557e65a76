# A restored backup ran `once` tasks a second time

Status: fixed

- **Found by:** an independent test of backups taken in the middle of jobs
- **Showed as:** A backup has a job unfinished, the job goes on, and the backup is restored. Four of six `once` tasks had their effect twice, with no error. It was hidden while the workers' last 1,024 reports still had those tasks.
- **Cause:** The record of where such a task was sent is in the folder, and went back with it. Sending one had no stamp either, so the folder might not even be known to be old.
- **Fix:** Sending one has a stamp. When a worker shows that the folder is old, each unfinished one that came with it counts as begun (`Once.folder_is_old`). So does the step that opens the notes of one of Dask's appends, since a finished append has cleared them away.
- **Cost:** Those that had not run fail too, until `retry`. If no worker remembers anything, nothing shows that the folder is old, and they run.
- **Test:** `tests/core/test_keeping.py::test_a_backup_does_not_repeat_it_unasked`
