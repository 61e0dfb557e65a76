# Cancelling one future cancelled an output that did not take it

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A tile was cut down to its slow first member. Cancelling an input of its former
  members stopped it, and its output raised `CancelledError`.
- **Cause:** A tile that was cut as it ran kept all its inputs.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_cancelling_an_input_spares_a_running_part_that_does_not_take_it`
