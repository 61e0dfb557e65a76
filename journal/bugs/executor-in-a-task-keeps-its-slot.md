# A task kept its slot while it waited for its executor

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Two such tasks on two slots never ended.
- **Cause:** An executor's futures are the standard library's, whose waits can't be seen.
- **Fix:** A task has no slot while it has unfinished calls there.
- **Test:** `tests/client/test_slips.py::test_a_task_gives_up_its_slot_for_its_executors_calls`
