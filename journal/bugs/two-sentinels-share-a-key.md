# Two sentinels had one key

Status: fixed

- **Found by:** an independent test of arrays, objects and scripts' classes
- **Showed as:** `submit(f, LOWEST)` and `submit(f, HIGHEST)` gave one answer. So did a masked array
  and its hard twin, and keywords in another order.
- **Cause:** Keys hashed cloudpickle's bytes, with keywords sorted, while other bytes were sent.
- **Fix:** A key hashes what `serialize` writes.
- **Cost:** Calls whose keywords differ only in order are run separately.
- **Test:**
  `tests/serialization/test_shared_memory.py::test_values_that_arrive_unlike_have_their_own_keys`
