# A user whose minimum is their maximum keeps the worker with the GPU

Status: fixed

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** A user with `--min-slots 1 --max-slots 1` filled the only GPU's worker in one of four seeds. Another's GPU tasks then got nothing.
- **Cause:** A user at their least moves by first getting one more slot elsewhere, which their most forbids.
- **Fix:** The next slot that comes free on another worker is kept idle for such a user, and counts towards their least. When their task on the GPU's worker ends, the next one starts in the kept slot.
- **Cost:** One slot is idle for up to one task's time.
- **Test:** `tests/scenarios/test_shares.py::test_a_user_whose_least_is_its_most_makes_way_at_the_only_gpu`
