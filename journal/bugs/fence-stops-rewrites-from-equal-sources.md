# A second run is stopped by a harmless change to a file that it read

Status: fixed

- **Found by:** an independent test of [the check of a run's sources](second-run-empties-its-output.md)
- **Showed as:** `DataLost` after a killed worker, with the output unharmed, for tasks that were
  recomputed before that check. Each has a large result, reads one file and writes another, and:
  - its source is written again with the same bytes, as by a `repeatable` task two steps upstream;
  - another table of its SQLite source changes, or a log that it opened with `a+` grows; or
  - it resumed from an older checkpoint, which it then replaced.
- **Cause:** A source is judged by its size and time. Only a fenced run marks a file as made again.
- **Fix:** A second run [rewrites nothing](../replays.md) now. So its sources are not checked.
- **Test:** `tests/task/test_replay.py::test_it_gives_the_same_value_and_leaves_later_work_alone`
