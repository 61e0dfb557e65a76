# A replaced process's exit handlers remove files that later tasks need

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** Tasks returned paths in their module's `TemporaryDirectory`. After a `client.run`, none of the 20 files was there.
- **Cause:** An idle process runs its exit handlers when it is replaced, while the user's program goes on.
- **Fix:** It skips `tempfile`'s, and handlers that are `shutil.rmtree`, `os.remove` or `os.unlink`. A user's own function that removes files still runs, since it may also save rows. So do `atexit.register(folder.cleanup)` and `weakref.finalize(owner, shutil.rmtree, path)`, as a test of this fix found.
- **Cost:** Those files stay on disk, as they do when a process is killed.
- **Test:** `tests/cluster/test_endings.py::test_a_scratch_folder_outlasts_the_process_that_made_it`, `::test_a_scratch_folder_outlasts_other_forms_of_the_standard_removers`
