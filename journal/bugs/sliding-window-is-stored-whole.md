# A sliding window was stored with every window written out

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Rolling totals of 3 MB raised `TaskMemoryError` on workers of 1 GiB.
- **Cause:** Any view was copied densely, which here took 1.5 GiB.
- **Fix:** A view is stored with each item once, and loaded with the same windows.
- **Cost:** It is read-only, as on one machine.
- **Test:** `tests/serialization/test_views.py::test_windows_are_stored_with_each_item_once`
