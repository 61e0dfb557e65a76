# Undoing a result that came out differently stops the scheduler

Status: fixed

- **Found by:** measuring the scheduler's longest turns
- **Showed as:** It does nothing else for about 7 µs for each task that came from that result, which is 21 s for 3 million.
- **Cause:** The undoing is not divided into slices, so that no event can meet two generations.
- **Fix:** If the walk takes over 2,000 steps, the new result's report waits while `Undoing` works in slices, from the last tasks back. So the old generation is the only one until all that came from it has gone, and any event or restart may come between slices. The report is then judged as before. With 60,000 tasks, the longest turn took 42 ms, of 2 s in all, on a busy machine.
- **Cost:** The walk is slower in all, and the differing task keeps its place in its worker's window meanwhile. If a user reads something of the old generation before it is undone, the new one is refused. Marking what can't be undone is still one step.
- **Test:** `tests/core/test_many_differ.py::test_undoing_is_done_in_slices`, and the simulator's seeds with thin slices
