# Scripts and tasks' clients hang when the scheduler moves to another address

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** After a restart on another port with `--scheduler-file`, a script stayed `running`, and a task with a `worker_client` never ended.
- **Cause:** Those clients are given a fixed address.
- **Fix:** Not tried. Have the worker keep its scheduler's address in a file that they follow.
- **Cost:** None.
- **Test:** `tests/cluster/test_scripts_in_outages.py`
