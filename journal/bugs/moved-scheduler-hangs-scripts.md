# Scripts and tasks' clients hang when the scheduler moves to another address

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** After a restart on another port with `--scheduler-file`, a script stayed `running`, and a task with a `worker_client` never ended.
- **Cause:** Those clients are given a fixed address.
- **Fix:** A worker keeps its schedulers' addresses in a file in memory (`net/own_schedulers`). Every client of that cluster in its tasks and their programs follows it.
- **Cost:** None.
- **Test:** `tests/cluster/test_scripts_in_outages.py`
