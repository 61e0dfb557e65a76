# A restarted scheduler forgets to save a result that can't be made again

Status: fixed

- **Found by:** an independent test of [the fix that saves such results](inner-futures-diverge.md)
- **Showed as:** The scheduler is killed just after a task has returned 200 MiB with futures, or a lazy
  frame of delayed calls. The result is then used, and its worker is lost, even five seconds later. Its
  next use gives `ResultDiverged`. If the worker is killed during the save instead, the first use gives
  that error, though the client had only waited. A result of 1 MiB with futures did the same.
- **Cause:** `Done.is_unique` was not in the journal, nor among the reports that a worker repeats. The
  client was told of the finish before the save, after which no other value may take its place. A small
  result with futures was chosen for saving only at the next tick, and its takers did not wait.
- **Fix:** `Fact.UNIQUE` records the save that is owed, and a restart takes it up, or waits for the
  holder. The client hears of the finish once the save is on disk, so a loss before that is harmless.
  A wanted result with futures takes the same path as soon as it ends.
- **Cost:** `wait` for such a result includes its save, as `result` did. So do the takers of a small
  one with futures. State format 6 has one more fact.
- **Test:** `tests/core/test_unique_results.py` and `tests/cluster/test_interrupted_saves_of_unique_results.py`
