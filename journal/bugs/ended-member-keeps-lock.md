# A lock did not pass on when the task that held it ended in a tile

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One task returned without releasing its `Lock`, and the job hung.
- **Cause:** Leases were given up once for a whole tile, whose next member waited for the lock.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_lock_passes_on_when_the_part_that_holds_it_ends`
