# After a broadcast, one lost node kept the idle scheduler busy

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It used 68% of a core on 200 nodes.
- **Cause:** Each value was short of a copy that no worker could take, and every tick searched all
  workers for each.
- **Fix:** A result that every worker has is set aside until another joins.
- **Cost:** None.
- **Test:**
  `tests/core/test_second_copies.py::test_no_search_goes_on_for_a_copy_that_no_worker_could_take`
