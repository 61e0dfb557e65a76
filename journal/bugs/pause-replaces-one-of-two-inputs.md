# A short pause loses a result that was made from two unseeded inputs

Status: fixed

- **Found by:** the record checker, in an independent test of the core
- **Showed as:** A result takes two unseeded inputs, which are then released. The user has read one
  of them. The result's worker is frozen for 6 s and returns, and it fails with `ResultDiverged`.
- **Cause:** A result whose only copy is away does not count as at stake in `Trials`. So the unread
  input is replaced with no trial of the other, and the returning original is deleted.
- **Fix:** A needed result is at stake while a worker that may be back has it.
- **Cost:** Its other inputs are made once more, on trial.
- **Test:** `tests/cluster/test_held_results.py::test_a_result_of_two_released_samples_outlives_a_short_pause`
