# A module lacks the setting that it made on import, in a process that two clients use

Status: open

- **Found by:** an independent test of the fixes to the client
- **Showed as:** A module set the decimal precision, or a pandas option, as it was imported. Two clients used it in tasks that took the same unpicklable result, and the second got 28 digits for 4. The last release gave 4. Once [a process outlasted a visit](visit-costs-a-client-its-settings.md), its own client's other tasks got 28 too.
- **Cause:** A setting [leaves with the client](library-options-reach-another-client.md) whose task made it, but the module stays imported.
- **Fix:** In part. If a visitor both imports and changes a setting, the process takes only the tasks that need its results. Those still lack the setting, so import such a module in a plugin.
- **Next step:** Note which import made a setting, and make it again for a client that imports that module.
- **Cost:** After such a visit, the client's other tasks lose the options that its earlier ones set.
- **Test:** `tests/cluster/test_visited_settings.py::test_a_module_has_its_setting_after_a_visitor_imported_it`
