# A task's second run goes on from where its first left a generator

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task takes a generator that another returned. Run again by `retry`, or to make a lost result again, it silently gave `[2, 3, 4]` or `[]` for `[0, 1, 2, 3, 4]`. With `retries=`, so it did if the generator was in a dict, and an input that was a file open for writing was opened afresh.
- **Cause:** Only the scheduler's own retries had an iterator made again.
- **Fix:** The worker notes which tasks have begun on a result that reading uses up. If one of them comes again, for whatever reason, it gives that result up, so that it is made again. The scheduler's rule for retries is gone. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** What other tasks made from that generator is redone too, or gives `ResultDiverged` if a user has it.
- **Test:** `tests/cluster/test_used_values.py`
