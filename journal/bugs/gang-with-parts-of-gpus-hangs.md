# A gang whose ranks ask for parts of GPUs can hang

Status: open

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** Of three ranks with `GPU=0.6` on a worker with two GPUs, two started and waited for the third for ever. A plain task that waits for a device also stays there when another worker's are idle.
- **Cause:** The worker keeps a task until one device has room, but the scheduler only adds up the amounts.
- **Fix:** None yet. The scheduler must fit tasks to devices too, and refuse a gang that fits none.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_ranks_with_parts_of_gpus_start_together_or_not_at_all`
