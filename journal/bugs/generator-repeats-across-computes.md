# One generator gave equal samples in separate `compute` calls

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A bootstrap loop gave five equal samples, with no error.
- **Cause:** A generator had another name in each graph, so the guard saw no sharing.
- **Fix:** It keeps its name, unless it goes to the task that first had it. The second call now
  fails and says why. The client's generator does not advance, so one machine's later samples are
  not given.
- **Cost:** Such a loop must spawn a generator for each call.
- **Test:**
  `tests/cluster/test_draws.py::test_a_generator_that_is_shared_between_computations_is_noticed`
