# One client's `restart` and `run` wipe another's set-up

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** A client had loaded a model with `run`. Another edited an unrelated module, and called `restart` and `run`. The first one's tasks then gave 2 for 22, with no word.
- **Cause:** The call reloaded all of set-up's modules in the parent that both clients' processes come from.
- **Fix:** Modules that the call does not import are left alone. If both have set one up, the other's tasks fail until it calls `run` again.
- **Test:** `tests/recall/test_editions.py::test_restart_and_run_leave_the_modules_that_only_another_client_has_set_up`, and the next
