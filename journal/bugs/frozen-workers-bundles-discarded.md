# A worker that was frozen for 10 s lost all its tiles' results

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** In a job made from an unseeded model, every output failed with `ResultDiverged`,
  though no byte was lost.
- **Cause:** The absent worker's tiles were opened at once, which forgot their bundles' checksums,
  so the bundles were deleted as they came back.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_frozen_workers_irreplaceable_parts_are_used_when_it_is_back`
