# An operator's `client.run` misses users who have set-up of their own

Status: fixed

- **Found by:** changing a library's setting for everyone while a user's plugin was in use
- **Showed as:** That user's tasks kept the old setting, and the operator was warned.
- **Cause:** A user's processes inherit everyone's set-up only when they begin again.
- **Fix:** Their parent makes the call too, if it was seen to have no effect and to hold little.
- **Cost:** Any other call still reaches them only by its environment variables, with a warning. A plugin reaches them all.
- **Test:** `tests/cluster/test_users_set_up.py::test_an_operators_call_reaches_a_user_whose_plugin_is_in_use`
