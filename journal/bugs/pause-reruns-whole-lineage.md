# A short pause has all of a result's inputs made again, though the result is back

Status: fixed

- **Found by:** an independent test of a fix
- **Showed as:** The worker with a finished graph's output is frozen for just over 4 s. All 100 inner
  tasks run again, nearly all after its return, and the output is withheld until they have ended.
- **Cause:** An original that `Reruns` holds up leaves its task waiting, so its inputs stay needed.
  Each second run that ends is followed by another, which holds it up anew.
- **Fix:** Once the original is back, a task that only it needs does not begin again, unless it takes an input that has been made again, and so may have to put back what that run removed.
- **Cost:** What follows from the runs that had begun is still run again, and so is what takes a result that is still there. So a graph with one shared first step, or on persisted data, may be run whole.
- **Test:** `tests/cluster/test_rewritten_files.py::test_inputs_that_had_not_begun_again_are_left_alone`
