# The job of a client that came back overwrote the rerun that had waited for it

Status: fixed

- **Found by:** `test_a_rerun_is_never_overwritten`, once, on crowded cores
- **Showed as:** A client was cut off during `to_csv`. The rerun said that it waited for that job. The
  client came back, both jobs succeeded, and one of the two files had the old job's rows.
- **Cause:** Each question was judged afresh, so the client's return ended the wait while its job
  still ran. The old job usually won the race. With its partition slowed by 4 s it loses, as it did
  before clients were asked for a prompt answer.
- **Fix:** A write sends back the answer that it has logged, and those jobs count until they end.
  An answer names every absent client's job, however many there are.
- **Cost:** A write that finds another client silent for 3 s waits for that client's whole write to
  the same target, or for `slackwater cancel`.
- **Not covered:** These count as writes of two connected clients: a client that is back before the
  wait is logged; an earlier write on a task's own threads, since that task may never end; and a later
  write by a task of a job that has targets, since two such jobs could wait for each other.
- **Test:** `tests/libraries/test_returning_clients.py`, `tests/core/test_stopped_writers.py`
