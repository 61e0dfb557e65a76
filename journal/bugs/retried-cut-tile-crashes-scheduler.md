# Remaking a retried tile after a restart ended the scheduler

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A tile's first member raised and was retried, its inputs were released, the
  scheduler restarted and a worker was lost. The scheduler exited with `KeyError`.
- **Cause:** The journal brought the cut tile back with no inputs, so its own input was forgotten.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_part_that_its_user_retried_is_made_again_after_a_restart`
