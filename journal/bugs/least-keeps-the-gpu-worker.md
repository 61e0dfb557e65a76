# A user at its least keeps the worker with the GPU

Status: open

- **Found by:** `tests.scenarios.test_random_shares`, seeds 196 and 285
- **Showed as:** A user with exactly its `--min-slots` filled the only GPU's worker. Another's GPU tasks waited throughout, while a third had more than its share.
- **Cause:** A least outranks every other claim, and nothing gives its user a slot elsewhere first.
- **Way round:** Give that user a weight by which it is due more than its least.
- **Test:** `tests/scenarios/test_shares.py::test_a_user_at_its_least_makes_way_at_the_only_gpu`
