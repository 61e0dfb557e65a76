# Opening tiles deleted irreplaceable results on live workers

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Parts were made from an unseeded model that the user had read, and one worker was
  killed. Outputs whose parts lay on live workers failed with `ResultDiverged`.
- **Cause:** When the model came out differently, every tile made from it was opened, and opening
  struck all its copies.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_killed_worker_takes_no_other_workers_irreplaceable_parts_with_it`
