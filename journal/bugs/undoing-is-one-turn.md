# Undoing a result that came out differently stops the scheduler

Status: open

- **Found by:** measuring the scheduler's longest turns
- **Showed as:** It does nothing else for about 7 µs for each task that came from that result, which is 21 s for 3 million.
- **Cause:** The undoing is not divided into slices, so that no event can meet two generations.
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/core/test_many_differ.py::test_undoing_is_done_in_slices`
