# Some plugins are torn down with a task process, while others use their files

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A plugin's `teardown` removes a folder that all processes use. The plugin leaves a thread or a connection, or tasks add something to it that can't be pickled. The folder goes when a task process is replaced. 0.3 ran no teardown then, and lost what such a plugin had buffered.
- **Cause:** Such a plugin's state can't leave its process, so its teardown runs as that process ends.
- **Fix:** It still runs then, as skipping it would lose buffered rows, but the gate withholds its removals and notes them, and the base carries them out after its own teardown (task/process/removals.py). A file that it has opened does go, or the next teardown would send its rows again, and so does what it makes again. Two things remain: [what is not a file](early-teardown-undoes-shared-work.md), and [a teardown that looks at what it removed](early-teardown-sees-what-it-removed.md).
- **Cost:** A folder that one process's set-up made for itself stays on disk until the plugin is torn down.
- **Since:** That machinery gave way to [one rule](../set-up-scopes.md), which pairs each teardown with a set-up.
- **Test:** `tests/cluster/test_teardowns.py::test_a_workers_folder_outlives_a_task_process`
