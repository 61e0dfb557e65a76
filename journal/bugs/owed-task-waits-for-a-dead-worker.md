# A result that was made again is withheld for a task that is tied to a dead worker

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** An unseeded result has been taken by a task with `workers=`. That worker is killed.
  The result is made again elsewhere, but is never delivered, even once the task has been released.
- **Cause:** `Debts` withholds a new generation until the finished tasks that took the old one have
  run again. Nothing ends that wait for a task that no worker may run.
- **Fix:** Nothing waits for an owed task that no worker could run for 5 to 10 s, unless one that
  could is only silent. It stays owed while its client lasts, and runs if such a worker joins.
- **Since:** A held result is [never undone](../held-results.md), so this can no longer arise.
- **Cost:** Until then, files that it wrote are of the old generation.
- **Test:** `tests/cluster/test_held_results.py::test_a_held_result_that_differs_is_replaced_only_if_it_is_repeatable`
