# A restarted script's plugin clears its tasks' rows before the script is refused

Status: fixed

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A plugin emptied a file that a `once` task had filled. The next run emptied it again, and only then failed with status 125. The row was gone.
- **Cause:** Set-up runs on the workers, which reported its changes afterwards.
- **Fix:** While a script that could not start over is resuming, its plugins and calls of `run` take
  along the digests of what its tasks have changed. Emptying, replacing or removing such a file is
  refused on the worker, and the script fails with the file intact. A header that is written only if
  it is missing passes. [Tables, objects and programs](set-up-clears-a-table-before-it-is-judged.md)
  are still judged afterwards.
- **Test:** `tests/recall/test_unseen_changes.py::test_set_up_that_would_clear_is_refused_in_time`
