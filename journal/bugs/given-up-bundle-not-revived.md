# A bundle that had been given up was deleted when it came back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A worker with unseeded parts came back after it had been given up. Outputs that
  needed only its parts kept `ResultDiverged`.
- **Cause:** Giving up opened the tile, which forgot the bundle's checksum.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_frozen_workers_irreplaceable_parts_are_used_when_it_is_back`
