# Two large partitions among 600 did not fit a task that they fit among 500

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A task with 161 MiB of inputs raised `TaskMemoryError` on workers of 256 MiB.
- **Cause:** A task with several bundles copied each value out of its bundle, where a result by
  itself is mapped.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_two_large_parts_among_tiny_ones_fit_their_user`
