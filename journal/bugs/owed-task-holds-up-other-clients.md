# One client's task that must be redone keeps results from every other client

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A finished task is tied to a worker that dies, and its unseeded input comes out differently. From then on no client is given any result that was remade with other bytes, or anything made from one.
- **Cause:** There was one set of owed tasks for the whole cluster, and new generations waited until it was empty.
- **Fix:** A new generation waits only for the owed tasks that follow from it, and for those of results that it has since been combined with (scheduler/debts.py).
- **Since:** A held result is [never undone](../held-results.md), so this can no longer arise.
- **Cost:** none
- **Test:** `tests/cluster/test_held_results.py::test_a_held_result_that_differs_is_replaced_only_if_it_is_repeatable`, `tests/core/test_redoing.py`
