# A restart failed a cut tile for an input that it no longer took

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A tile was cut for a retry, and the user released an input of its former members.
  After the scheduler was killed, an output failed with `DataLost`, and the only copy was deleted.
- **Cause:** The trimming of a cut tile's inputs was not journalled.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_retried_part_outlives_its_neighbours_input_and_a_restart`
