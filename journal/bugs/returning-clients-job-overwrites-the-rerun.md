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
- **Also:** Three races were left: a client that is back before the wait is logged, an earlier write on a
  task's own threads, and a later write by a task of a job that has targets. Now any write whose client has
  reconnected since it began, or was silent for 3 s, is waited for to its end. A task says when its own write
  has ended, and gives up a wait only if the job that it would wait for is waiting for its own.
- **Cost:** A write waits for the whole of another client's write to the same target if that client has been
  away, as all have after a restart of the scheduler, or for `slackwater cancel`. A write on a task's own
  threads takes one more round trip.
- **Not covered:** A scheduler that has restarted does not know which tasks' own writes are still going on, so
  it waits for those only while their client is away.
- **Test:** `tests/libraries/test_returning_clients.py`, `tests/core/test_stopped_writers.py`
