# A tile's raising member released the futures that earlier members had returned

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Tasks returned futures, and one raised and was retried. Users of the others failed
  with `DataLost`.
- **Cause:** The futures in a bundle were kept only if no member raised.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_part_that_raises_frees_no_other_parts_future`
