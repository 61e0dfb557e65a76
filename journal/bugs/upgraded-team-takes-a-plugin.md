# A team that upgraded took a plugin from the team that stayed

Status: fixed

- **Found by:** an independent test of credentials, quotas and environments
- **Showed as:** After the upgraded team registered a plugin of the same name, the other team's tasks silently ran without theirs.
- **Cause:** A plugin that an environment only inherited was taken for its own, and replaced.
- **Fix:** The new one is stored for its own environment, where it hides the inherited one. Unregistering does likewise while the earlier environment has workers.
- **Cost:** `status` lists both.
- **Test:** `tests/core/test_environments.py::test_a_team_that_has_upgraded_leaves_the_plugin_of_the_team_that_stayed`
