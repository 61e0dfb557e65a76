# A restored backup clears a finished job's output, and refills only part

Status: fixed

- **Found by:** reasoning about [a full state disk](told-work-reruns-after-a-full-disk.md), and then
  a run of real processes
- **Showed as:** A backup was taken while a job was about to clear a folder and write 40 files. The
  job finished, and its client closed. After a restore 14 files were left, with no error.
- **Cause:** The scheduler ran the job while it waited for the client, and dropped the rest when the
  grace ended.
- **Fix:** `Restored` journals that each unfinished task of an old folder may have run. It starts,
  fenced, only for a name, for a client that is back, or after `slackwater resume`. The recipe for
  restoring leaves a file, so no worker has to remember anything.
- **Also:** Only the store's own rows heeded its later stamp, so `once` tasks and scripts ran twice,
  as an independent test of the operator's tools found. Recovery now waits up to 10 s for the store,
  whose word counts as a worker's does.
- **Cost:** One fact for each unfinished task, written in one turn. Fired jobs need a command, and
  unstarted gangs fail. A folder that is put back without that file, and with no worker left, still
  looks like a restart.
- **Test:** `tests/core/test_restored.py`, `tests/cluster/test_restored_work.py`
