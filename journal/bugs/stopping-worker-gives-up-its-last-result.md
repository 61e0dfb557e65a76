# A stopping worker gave up the result of its last task while it was moving

Status: fixed

- **Found by:** an independent test of the fixes to saved state and rights
- **Showed as:** A worker behind a slow link handed a small result over. Its `once` task then made
  20 MB, which needed 80 s. The worker exited after 60 s, and the result was lost.
- **Cause:** The bytes that counted as progress were fixed at the first one served, from what the
  worker held then.
- **Fix:** Every result that it has held since the signal counts, once.
- **Test:**
  `tests/core/test_slow_handover.py::test_a_result_that_it_gets_after_the_first_has_left_earns_time_too`
