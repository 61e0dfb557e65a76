# With a store, one small published result keeps `adapt` from reaching zero

Status: fixed

- **Found by:** publishing a frame with its mean under `adapt(minimum=0)`
- **Showed as:** A worker stayed on, idle. With large results alone it left in 5 s.
- **Cause:** Demand left out the bytes that the store has, but not those that the state folder has in its place.
- **Fix:** It leaves out both, for published results. A copy that `scatter` or `replicate` asked for still keeps a worker.
- **Test:** `tests/scenarios/test_store.py`
