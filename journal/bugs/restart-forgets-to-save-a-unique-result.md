# A restarted scheduler forgets to save a result that can't be made again

Status: open

- **Found by:** an independent test of [the fix that saves such results](inner-futures-diverge.md)
- **Showed as:** The scheduler is killed just after a task has returned 200 MiB with futures, or a lazy
  frame of delayed calls. The result is then used, and its worker is lost, even five seconds later. Its
  next use gives `ResultDiverged`. Without the scheduler's restart it succeeds.
- **Cause:** Going by the code, `Done.is_unique` is not in the journal, and `Keeping.resume` saves
  again only the results of tasks with side effects.
- **Also:** If the worker is killed during the save instead, the first use of the result with futures
  gives `ResultDiverged`, though the client had only waited for it. 005aea11 does that too. Its cause
  has not been traced.
- **Test:** `tests/cluster/test_interrupted_saves_of_unique_results.py`, expected to fail
