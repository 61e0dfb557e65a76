# A revoked user's published tasks ran without their plugin

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A dataset had 8 blocks that were made with the plugin, and 22 without.
- **Cause:** Revoking withdraws plugins, but published work goes on.
- **Fix:** A worker fails such a task, and names the plugin.
- **Cost:** Such a dataset can't be finished or made again.
- **Test:** `tests/cluster/test_users_set_up.py::test_a_revoked_users_published_task_does_not_run_without_their_plugin`
