# A stuck task held back the finished tasks of its tile, and could not be cancelled

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** One task never ended. An output whose parts had all finished never arrived, and
  `cancel` stopped nothing.
- **Cause:** Finished members' values left their process only when the running member ended.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:**
  `tests/cluster/test_large_graphs.py::test_a_stuck_part_holds_back_no_other_and_can_be_cancelled`
