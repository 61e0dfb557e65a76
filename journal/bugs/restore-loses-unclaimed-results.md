# After a restore, results that only the newer folder knows are deleted, or leave with their worker

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A result is published after a backup, the backup is restored, and then the newer
  folder is put back. The result is made again or gives `ResultDiverged` if its worker was restarted
  before the restore, or was retired or stopped after it. Results of later work were deleted too
  if no name had changed.
- **Cause:** Only a running worker remembered the stamps that show a folder to be an old copy. Work got no
  stamp. And a drain moved only what the scheduler had on record.
- **Fix:** A small file beside the spill catalogue notes the newest stamp from each scheduler, and
  which scheduler took over from which. A leaving worker lists its unclaimed copies, others fetch
  them, and it counts as drained only once each has an heir (`core/replicas/bequests.py`). Accepted
  work gets a stamp at most every 2 s, so a scheduler that is killed within that time of the last
  one may leave work unnoticed.
- **Cost:** `retire` fails if no other worker can take them, until `slackwater unclaimed --delete`.
  The spill folder has one more file, which 0.3 ignores. While work is submitted, each worker gets
  one more small message every 2 s.
- **Test:** `tests/cluster/test_restoring.py`
