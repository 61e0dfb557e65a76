# A task with several slots waited for ever for a child that needed them

Status: fixed

- **Found by:** an independent test of `resources={"slots": n}`
- **Showed as:** A hang, if a parent's and its child's slots together passed the worker's. `nthreads` was also too low while such a task ran. It was never released.
- **Cause:** A task that secedes keeps its resources, and slots had become one.
- **Fix:** It gives up its slots. Reports give the worker's own number.
- **Test:** `tests/core/test_reservations.py::test_a_task_that_waits_for_its_child_gives_up_all_its_slots`
