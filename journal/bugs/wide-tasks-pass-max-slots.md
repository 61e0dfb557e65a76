# Tasks with several slots pass their user's `--max-slots` and share

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A user with `--max-slots 4` took all 16 slots, with four tasks of four slots each. Against an equal user's plain tasks, such tasks had 70% of the slots' time.
- **Cause:** Shares and maximums count tasks. A task's width only shrinks its worker.
- **Fix:** `Tenancy` counts every slot of a task for its party, and a task is admitted only if all of them are within the most. One that is wider than the most is refused, as a gang is.
- **Test:** `tests/cluster/test_shared_equipment.py::test_max_slots_counts_each_slot_of_a_task`
