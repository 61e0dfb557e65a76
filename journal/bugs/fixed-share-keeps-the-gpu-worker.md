# A user whose minimum is their maximum keeps the worker with the GPU

Status: open

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A user with `--min-slots 1 --max-slots 1` filled the only GPU's worker in one of four seeds. Another's GPU tasks then got nothing.
- **Cause:** A user at their least moves by first getting one more slot elsewhere, which their most forbids.
- **Fix:** None yet. Next: keep a slot idle for them elsewhere, end their tenancy of the GPU's worker, and start their next task in the kept slot. Until then, set the maximum one above the minimum.
- **Cost:** none
- **Test:** `tests/scenarios/test_shares.py::test_a_user_whose_least_is_its_most_makes_way_at_the_only_gpu`
