# A short pause has a job's folder cleared again, and not filled again

Status: fixed

- **Found by:** an independent test of a fix
- **Showed as:** One task clears a folder, and 40 take it and another input, and write a file each.
  The output's worker is frozen for just over 4 s. The output is delivered, and 2 files remain.
- **Cause:** `Reruns._only_for_originals` puts off the writers' other inputs, though the writers
  follow from a second run that has begun. With no run unfinished, the original is then used.
- **Fix:** Only tasks whose whole ancestry is unbegun are put off, and only if no task that may follow from a begun run needs them.
- **Since:** A clearing [no longer runs again](../finished-work.md).
- **Cost:** none
- **Test:** `tests/cluster/test_rewritten_files.py::test_a_folder_is_never_cleared_again`
