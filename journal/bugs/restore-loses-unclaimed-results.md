# After a restore, results that only the newer folder knows are deleted, or leave with their worker

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A result is published after a backup, the backup is restored, and then the newer
  folder is put back. The result is made again or gives `ResultDiverged` if its worker was restarted
  before the restore, or was retired or stopped after it.
- **Cause:** Only a running worker remembered the stamps that show a folder to be an old copy. And a
  drain moved only what the scheduler had on record.
- **Fix:** A small file beside the spill catalogue notes the newest stamp from each scheduler, and
  which scheduler took over from which. A leaving worker lists its unclaimed copies, others fetch
  them, and it counts as drained only once it has none (`core/replicas/bequests.py`).
- **Cost:** `retire` fails if no other worker can take them, until `slackwater unclaimed --delete`.
  The spill folder has one more file, which 0.3 ignores.
- **Test:** `tests/found/test_restore_loses_unclaimed_results.py`
