# A replay that misses one of its own writes raises a bare FileNotFoundError

Status: fixed

- **Found by:** a fault test of some 50 ways to write, with every worker's disk lost
- **Showed as:** A finished task that had uploaded an object and moved it, or had rewritten a local Zarr array, raised `FileNotFoundError` when its result was made again. Nothing was harmed, but the error blamed the task.
- **Cause:** A [replay](../replays.md) leaves uploads out, so the move found no object. Zarr clears its folder twice, and the second listing still showed what the replay had removed.
- **Fix:** Listings leave out what the replay has removed, so Zarr's replay gives its value. Whatever a finished task's replay raises becomes `DataLost`, with the exception in its text. That is now what the move gives.
- **Test:** `tests/task/test_replay.py::test_it_does_not_list_what_it_has_removed` and `tests/task/test_fenced_objects.py::test_one_that_misses_its_upload_is_lost_unless_it_never_finished`
