# The gate's signals and the guard's stops cut writes short

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** A paged program under `python -u`, a submitted script, later tasks of the same process, and any task that the guard stopped lost part of what they wrote to a pipe, with status 0. `MSG_WAITALL` came back short.
- **Cause:** A signal ends a call that has moved some bytes, whatever `SA_RESTART` says. Unbuffered files never meet that on one machine, and ignore the count.
- **Fix:** [A call that a signal of ours has interrupted goes on](../whole-transfers.md).
- **Test:** `tests/task/test_transfers.py::test_a_write_goes_on_after_a_tick`
