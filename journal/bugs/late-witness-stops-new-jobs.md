# A worker that returns long after a restore stops new jobs

Status: fixed

- **Found by:** an independent test of the fixes to restores
- **Showed as:** A worker was away through a restore and a later plain restart. When it came back,
  jobs that were submitted after the restore waited for `slackwater resume`, or failed with
  `DataLost`.
- **Cause:** Each worker that showed the folder to be old put all inherited tasks in doubt, though
  an earlier scheduler had dealt with that restore.
- **Fix:** The folder lists the schedulers whose work has been put in doubt. A worker that knows
  more of one of those casts no doubt on tasks again.
- **Cost:** One more field in state folder 6, `StoredFolder.doubted`.
- **Test:** `tests/core/test_restored.py::test_a_late_witness_of_a_known_restore_casts_no_doubt_on_later_work`
