# The fence misses a read through a file that is open for writing too

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A task with a large result reads a file by `r+`, `pd.HDFStore`, `np.memmap` or SQLite,
  and then replaces it. After a lost worker the update has been made twice. A second run also wrote
  over any file named `cache`. The last release does both.
- **Cause:** The gate listed only files that were opened read-only. `cache` is the name of the index of
  fsspec's caches, which was exempt by that name alone.
- **Fix:** The gate lists those files too. HDF5 opens one in that way even to empty it, so there the
  read of its signature counts. Only the indexes that fsspec really uses are exempt.
- **Cost:** The gate wraps `pread`. A second run's program that adds to an older `filecache` outside
  `~/.cache` is stopped.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/task/test_replay.py`
