# After a restore, changed uploads read as empty or as the installed module

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A list of blocked accounts was empty, and two modules were the installed ones, with
  no error.
- **Cause:** A changed file that was no module was replaced by empty bytes, and only the backup's
  own names were looked at.
- **Fix:** One stand-in replaces any changed upload, and workers report the names that they have
  seen. Unless it is a module, which raises when imported, `Files.usable` fails its user's tasks and
  hides it from others.
- **Cost:** All of that user's new tasks fail until the file is uploaded again.
- **Test:** `tests/cluster/test_restored_work.py::test_an_upload_that_changed_since_gives_an_error`
