# Losing many results that differ when remade freezes the scheduler

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** after a worker with thousands of unseeded results was lost, the scheduler's work grew with the square of their number. A task that took them all was started again for each.
- **Cause:** each result that came out differently walked all that was made from it, and all the inputs of those tasks, though they shared nearly all of that. A wide task was checked and sent afresh whenever one input had been replaced.
- **Fix:** walks that undo nothing have a share of the scheduler's time. Past it, differing results wait and are judged in one walk. The walk for owed tasks stops where an earlier one has been. A task with 500 inputs or more rests when it loses one.
- **Cost:** a result that waits to be judged is made once more. The rest is 1 s for 10,000 inputs.
- **Test:** `tests/core/test_many_differ.py`
