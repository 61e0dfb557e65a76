# Past the quota of saved results, finished tasks repeat their effects

Status: fixed

- **Found by:** an independent test of side effects
- **Showed as:** Of 18,000 tasks that each added a row and returned 2 KiB, 738 to 912 ran again when a worker was lost.
- **Cause:** Each result counted for 16 KiB of its user's 256 MiB, and those that did not fit were treated as large ones.
- **Fix:** Each counts for its size, or the 4 KiB that its file takes. One that still finds no room is noted, and fails if it is lost, until `retry`.
- **Cost:** Up to 65,536 such files for a user, not 16,384.
- **Test:** `tests/core/test_keeping.py::test_an_effect_whose_result_was_not_saved_is_repeated_only_by_retry`
