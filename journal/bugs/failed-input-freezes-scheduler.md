# A failed input under a wide task stopped the scheduler for minutes

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A shared input raised under a sum of 10,000 delayed calls. The scheduler answered
  nobody for 145 s.
- **Cause:** Every tile was opened in one turn, and each opening rebuilt and compared all the inputs
  of the last task.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_failed_input_under_a_wide_sum_holds_up_nobody`
