# A healthy machine was suspended because a server was down for all

Status: fixed

- **Found by:** an independent test of the fix for [dropped packets](dropped-packets-wait-out-timeouts.md)
- **Showed as:** Two tasks waited for a server that was starting. They were moved, it came up, and their first machine was suspended.
- **Cause:** A later success elsewhere was taken for proof.
- **Fix:** Only a task that the machine begins after that success counts against it.
- **Test:** `tests/scenarios/test_verdicts.py::test_a_machine_is_blamed_for_a_server_only_once_another_has_reached_it`
