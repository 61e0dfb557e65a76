# Beside a tied plugin, another task's crash ended an actor

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** An unrelated `os._exit` lost the actor's state.
- **Cause:** All tasks run in such a plugin's process, and so the actor was made there.
- **Fix:** Making it fails, and the error says to declare the plugin's scope.
- **Test:** `tests/client/test_actor_lives.py::test_it_is_refused_where_all_tasks_share_a_process`
