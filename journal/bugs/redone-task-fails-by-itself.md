# A finished result is given up for a second run of its task, which fails

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A task takes an unseeded input, and itself reads a file that is later removed. The input's only holder dies, or is away for over 30 s, and the input comes out differently. The task's result is deleted so that it can be redone, and it then fails.
- **Cause:** A key has one generation on record, so the old result must go before the new one is made.
- **Fix:** A finished result that a user holds [is never given up](../held-results.md). The input waits for its holder, or fails with `ResultDiverged`.
- **Earlier:** Its other inputs are now [tried first](redoing-destroys-irreplaceable-result.md). The task itself can't be, as it may write files. Waiting for the holder without end was rejected: a dead machine would stop every job with an unseeded step.
- **Cost:** Some unseeded jobs that were redone now fail
- **Test:** `tests/core/test_redoing.py::test_a_result_stands_if_it_is_held_or_has_written`
