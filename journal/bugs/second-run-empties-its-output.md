# A second run empties its own output, once its sources are gone

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A task with a large result merges an inbox into one file, and it or a later task
  removes the sources. After a lost worker its second run finds no sources, and empties that file,
  often with no error. Likewise it writes over its backup of a file that has since been updated. The
  last release does both.
- **Cause:** A run owned its last run's files, whatever had become of what they were made from.
- **Fix:** A run leaves the paths, sizes and times of the older files that it has read, with its
  stamps (`task/origins.py`). If one has gone or changed, or the run had itself replaced or removed a
  file or object that it read, the next gets no stamps. A file that a second run has made again counts
  as unchanged if its size is. [Some sources are not checked](fence-misses-some-changes.md).
- **Cost:** Up to 1,024 compressed paths in the journal, for a task that writes and returns a large
  result. `DataLost` even if the change to a source did not matter, as in another table of a database, or a
  source that a `repeatable` task further upstream has made again.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_replay.py` and `tests/task/test_fenced_objects.py`
