# Tasks began after their input had been cancelled

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Six or seven tasks began up to 2 s after their input was cancelled, and their
  outputs finished.
- **Cause:** A queued tile was only recalled, and was then sent again whole.
- **Fix:** Graphs are no longer cut into tiles, and the tiles of an older state folder are read as
  plain tasks. See [why tiles were removed](../tiles.md#why-they-were-removed).
- **Cost:** speed, in graphs with very many short tasks: see [the
  figures](../tiles.md#what-that-costs)
- **Test:** `tests/cluster/test_large_graphs.py::test_no_part_begins_once_its_input_is_cancelled`
