# A task that asks for a whole GPU gets one that another task is using

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** On a worker with two GPUs, a task with `GPU=0.5` was running on each. A task with `GPU=1` started beside one of them. Three tasks of 0.6 also ran at once.
- **Cause:** The scheduler only adds up the amounts. `gpus.choose` then takes the device with the least excess, and never makes a task wait.
- **Fix:** The task stays in the worker's queue until a device has room. A nested one does not wait for tasks that have seceded, as they may be waiting for it.
- **Test:** `tests/cluster/test_shared_equipment.py::test_a_task_that_asks_for_a_whole_gpu_has_it_alone`
