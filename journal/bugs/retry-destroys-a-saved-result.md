# `retry` destroys a saved result

Status: fixed

- **Found by:** an independent test of the scheduler
- **Showed as:** Every retry failed with `EOFError: Ran out of input`.
- **Cause:** A retry made shared inputs afresh, even one that had been saved since and so had no
  code.
- **Fix:** `Lifecycle.undo` and `remake` leave literals alone. A retry also keeps the results of
  marked tasks, `once` tasks and ranks.
- **Cost:** A retry does not read a mended source again if its loader is marked.
- **Test:**
  `tests/core/test_last_copies.py::test_a_retry_keeps_an_input_that_must_not_be_made_again`
