# A module lacks the setting that it made on import, in a process that two clients use

Status: fixed

- **Found by:** an independent test of the fixes to the client
- **Showed as:** A module set the decimal precision, or a pandas option, as it was imported. Two clients used it in tasks that took the same unpicklable result, and the second got 28 digits for 4. The last release gave 4. Once [a process outlasted a visit](visit-costs-a-client-its-settings.md), its own client's other tasks got 28 too.
- **Cause:** A setting [leaves with the client](library-options-reach-another-client.md) whose task made it, but the module stays imported.
- **Fix:** Nothing is taken back any more. Once a task has changed a setting, its process refuses other clients' tasks. A process that keeps a result takes no other client's task that could run elsewhere.
- **Tried:** [A process for each client](../set-up-scopes.md#a-process-for-each-client), which cost small jobs too much.
- **Cost:** Such a visit fails, where it mostly worked. A visitor that changes a setting locks the result's own client out.
- **Test:** `tests/cluster/test_visited_settings.py::test_no_task_gets_a_module_without_the_setting_that_it_made`
