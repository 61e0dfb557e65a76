# A hung spill disk hangs a task that imports a module of its user's

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** One of two workers had its spill disk frozen with `fsfreeze`. A map of a function from the user's own module still lacked one task after 120 s, and `status` showed that worker as running. A map of a lambda ends, and so does the first on 5f49bce7.
- **Cause:** `OnDisk._note` and `begin_task` (`task/uploads/on_disk.py`) write copies of imported modules to the spill folder, in the task's own thread. Only reads and writes of the spill file are watched for hangs.
- **Fix:** A task process counts those calls on its gate's page, like its writes of results. After 20 s the worker pauses, and the task goes elsewhere.
- **Test:** `tests/cluster/test_one_bad_disk.py::test_a_task_that_imports_its_users_module_outlasts_a_hung_disk`
