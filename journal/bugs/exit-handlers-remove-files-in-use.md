# A replaced process's exit handlers remove files that later tasks need

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** Tasks returned paths in their module's `TemporaryDirectory`. After a `client.run`, none of the 20 files was there.
- **Cause:** An idle process runs its exit handlers when it is replaced, while the user's program goes on.
- **Fix:** Every handler runs, but a removal by Python takes place only if the ending has read or made that file, or makes something in its place. Any other seems to succeed. This replaces a list of handlers to skip.
- **Cost:** Scratch and lock files stay on disk, as they do when a process is killed. A program or native code that a handler calls still removes what it likes.
- **Test:** `tests/cluster/test_endings.py::test_a_scratch_folder_outlasts_the_process_that_made_it`, `::test_an_exit_handler_removes_what_its_saving_replaces`
