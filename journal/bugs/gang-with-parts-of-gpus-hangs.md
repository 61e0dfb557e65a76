# A gang whose ranks ask for parts of GPUs can hang

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** Of three ranks with `GPU=0.6` on a worker with two GPUs, two started and waited for the third for ever. A plain task that waits for a device also stays there when another worker's are idle.
- **Cause:** The worker keeps a task until one device has room, but the scheduler only adds up the amounts.
- **Fix:** The scheduler counts a rank's part of a GPU as its share of one device: 0.6 as all of it, and 0.4 as half. Such a gang then fails as any other that is too large does.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_ranks_with_parts_of_gpus_start_together_or_not_at_all`
