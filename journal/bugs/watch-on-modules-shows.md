# The watch on the user's modules shows in a task

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** In a process with a doubtful version of a module, cloudpickle refused that module, and a class that a task gave it was lost. A job that only used numba failed for another job's edit.
- **Cause:** The modules have another class until their first use. A pickler chooses by that class, and an assignment was no use. And `inspect.getmodule` reads every module's file and name, which was one.
- **Fix:** The class has a reducer, an assignment counts, and those two names do not.
- **Left:** `type(sys.modules[name])` gives that class, if the task has not imported the module.
- **Test:** `tests/recall/test_unseen_uses.py::test_a_search_for_some_codes_module_is_no_use`, and those after it
