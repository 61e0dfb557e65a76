# The documented commands can make a backup without the work, or restore nothing

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** If the state folder is a symbolic link, the backup is only a link to it. After an
  interrupted copy, a second try makes the leftover `.part` the backup. Both say nothing. If `STATE`
  ends in a slash, the restore's `mv` fails, the backup is copied into the folder, the status is 0,
  and the scheduler starts on what it had.
- **Cause:** `cp -a` follows no link, and copies into a target that exists. The restore goes on
  after `mv` has failed, as it also would on a mount point.
- **Fix:** The commands copy and move the folder's contents, each try has a new folder, and the
  first step that fails ends them.
- **Cost:** none
- **Test:** `tests/cluster/test_restoring.py`
