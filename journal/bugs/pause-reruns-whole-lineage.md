# A short pause has all of a result's inputs made again, though the result is back

Status: open

- **Found by:** an independent test of a fix
- **Showed as:** The worker with a finished graph's output is frozen for just over 4 s. All 100 inner
  tasks run again, nearly all after its return, and the output is withheld until they have ended.
- **Cause:** An original that `Reruns` holds up leaves its task waiting, so its inputs stay needed.
  Each second run that ends is followed by another, which holds it up anew.
- **Fix:** not tried
- **Cost:** none
- **Test:** `tests/found/test_returned_original_is_held_up.py::test_inputs_that_had_not_begun_again_are_left_alone`
