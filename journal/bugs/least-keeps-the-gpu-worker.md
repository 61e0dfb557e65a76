# A user at its least keeps the worker with the GPU

Status: fixed

- **Found by:** `tests.scenarios.test_random_shares`, seeds 196 and 285
- **Showed as:** A user with exactly its `--min-slots` filled the only GPU's worker. Another's GPU tasks waited throughout, while a third had more than its share.
- **Cause:** A least outranks every other claim, and nothing gives its user a slot elsewhere first.
- **Fix:** While such a user is in the way, it has a claim to one more slot, which outranks all but a least and a tied party's. It then gives up the GPU's.
- **Cost:** A third user may lend a slot for a task's time. A user whose least is also its most [moves in another way](fixed-share-keeps-the-gpu-worker.md).
- **Test:** `tests/scenarios/test_shares.py::test_a_user_at_its_least_makes_way_at_the_only_gpu`
