# A restarted script's plugin clears its tasks' rows before the script is refused

Status: open

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A plugin emptied a file that a `once` task had filled. The next run emptied it again, and only then failed with status 125. The row was gone.
- **Cause:** Set-up runs on the workers, which report its changes afterwards. Its programs' requests are not judged at all.
- **Fix:** None yet. Judging by what it changed in the first run would refuse every plugin that writes a header only if that is missing. Clear in the script itself.
- **Test:** `tests/recall/test_open_restarts.py::test_a_plugin_that_clears_is_refused_in_time`
