# `scatter(broadcast=True)` and `replicate` sent a whole copy to every worker from one source

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A value entered each machine of 12 nodes 12 times.
- **Cause:** Only results that tasks wanted got a tree of relays.
- **Fix:** Copies that a user asked for count as wanting it.
- **Cost:** None.
- **Test:**
  `tests/core/test_second_copies.py::test_a_replicated_result_is_passed_on_from_worker_to_worker`
