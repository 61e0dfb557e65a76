# Some tasks did not see what `client.run` had done

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Other users' tasks, and tasks on a result that can't be pickled, read an old setting.
- **Cause:** They stayed in older processes, to keep their caches.
- **Fix:** All processes are replaced but those that keep such a result or another user's large value. These get the changed environment variables, and the caller is warned.
- **Cost:** Anyone's `client.run` drops what every user's tasks had cached in modules.
- **Test:** `tests/cluster/test_plugins.py::test_run_reaches_other_users_tasks_and_warns_of_those_that_it_cannot`
