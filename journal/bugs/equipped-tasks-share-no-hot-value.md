# Tasks with a GPU or several slots each load a hot value

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** 60 tasks with `resources={"GPU": 0.25}` took one model, which counts its calls. It was loaded 60 times in 15 s, and with any other resource twice in 2.3 s, as it was before GPUs were assigned. A model that tasks leave alone is loaded once in each process.
- **Cause:** `Pool.loaded` lets no process with threads or devices become a value's parent, since its forks would inherit them. No other parent is started for the value. And `threadpoolctl`, which gives a task its threads, counted as a user's module, after which no process is forked.
- **Fix:** Such a process may become a holder, if it can be forked. It and its forks serve only tasks with the same outfit, so a value is loaded once for each set of devices or threads.
- **Test:** `tests/cluster/test_shared_equipment.py::test_a_hot_value_is_loaded_once_whatever_its_tasks_ask_for`
