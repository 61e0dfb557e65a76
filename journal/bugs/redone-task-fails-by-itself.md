# A finished result is given up for a second run of its task, which fails

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A task takes an unseeded input, and itself reads a file that is later removed. The input's only holder dies, or is away for over 30 s, and the input comes out differently. The task's result is deleted so that it can be redone, and it then fails.
- **Cause:** A key has one generation on record, so the old result must go before the new one is made.
- **Fix:** Its other inputs are now [tried first](redoing-destroys-irreplaceable-result.md). The task itself can't be, as it may write files. Waiting for the holder without end was rejected: a dead machine would stop every job with an unseeded step.
- **Cost:** none
- **Test:** `tests/core/test_redoing.py::test_a_result_stands_if_its_own_task_fails_the_second_time`
