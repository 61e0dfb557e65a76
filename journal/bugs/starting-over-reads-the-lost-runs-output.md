# A script that read its output before clearing it started over on the lost run's rows

Status: fixed

- **Found by:** an independent test of restarted scripts
- **Showed as:** A script read a Parquet folder, added today's rows, and wrote it back with `overwrite=True`. After a restart it exited with 0, and today's rows were there twice. So were those of a ledger that it trimmed first, and a count in a table went up twice. One that renamed its output put the lost run's rows over yesterday's.
- **Cause:** A clearing counted whatever had come before it.
- **Fix:** The driver has a list of what earlier runs' tasks have left, and strikes off what the script clears. If a resuming run reads or moves any of the rest, no run may start over. A run that has started over is ended before such a read. Its tasks list what they read, and if one has read any, it is ended before it clears more. This also refuses a script that reads a file, drops today's rows and rewrites it.
- **Test:** `tests/recall/test_late_clearings.py`
