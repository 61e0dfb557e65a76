# joblib's later calls run without their job's variables and packages

Status: fixed

- **Found by:** 200 calls of `Parallel` in a `job_environment` block. It was in no release.
- **Showed as:** The first few saw the variable, and the rest saw none. Nothing was raised.
- **Cause:** A block belongs to its thread, and joblib submits further calls from a future's callback.
- **Fix:** A callback runs in the blocks that were open when it was added.
- **Cost:** none
- **Test:** `tests/cluster/test_kits.py::test_what_callbacks_and_joblib_submit_is_of_the_block`
