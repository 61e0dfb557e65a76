# An original that is back is deleted if an input's second run takes over 30 s

Status: fixed

- **Found by:** an independent test of a fix
- **Showed as:** A result's worker is frozen for just over 4 s. One released input is made again from
  a file that has since been emptied, and another takes 40 s. Held results become empty, with no error.
- **Cause:** `Trials` waits only `PATIENCE_SECONDS` for an original, even one that is back and is
  held up only by second runs.
- **Fix:** The 30 s apply only to a holder that is absent. The wait for an original that is back has its own bound.
- **Cost:** none
- **Test:** `tests/cluster/test_rewritten_files.py::test_an_original_outlasts_a_second_run_of_an_input_that_differs`
