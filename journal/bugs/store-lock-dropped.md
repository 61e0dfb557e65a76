# `da.store(lock=True)` lost values through two handles of one Zarr array

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** 400 to 650 of 2,304 values were lost, with no error.
- **Cause:** The user's lock was replaced by locks on chunks, which were named after the path as it
  was spelt, or after a store's address in memory.
- **Fix:** The user's lock is always taken. Chunks' locks are named after the array's real path, or
  else its kind of store and its path within that.
- **Cost:** With `lock=True`, which is `da.store`'s default, writes take turns across the cluster.
  `to_zarr` and `lock=False` still write in parallel.
- **Test:**
  `tests/client/test_one_lock.py::test_writes_through_two_handles_of_one_zarr_array_take_turns`
