# Opening tiles slowed a night on 2,000 nodes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One run took 268 s, and another was stopped at 60%, with the scheduler searching a
  hot input's users.
- **Cause:** Each opening removed its tile from the list of that input's users, by a linear search.
  No other code removes one user at a time.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_failed_input_under_a_wide_sum_holds_up_nobody`
