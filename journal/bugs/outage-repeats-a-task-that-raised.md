# A task that raised while the scheduler was away ran again

Status: fixed

- **Found by:** a test of tasks through a 75 s outage
- **Showed as:** A task with no `retries` ran twice, and a `once` task failed with `KilledWorker` in
  place of its own error. Tasks that first used a client during the outage met this too, as they
  raised after 30 s.
- **Cause:** The worker dropped reports that it could not send, and a recovering scheduler dropped
  errors. That mattered less while tasks were held still in an outage.
- **Fix:** The worker lists such a run as it rejoins, and then sends its error. The scheduler keeps
  that until it has taken the run up. A task's first client waits as long as a connected one, 600 s.
- **Left:** An error that was sent just as the scheduler died is still lost. Sending it again could
  fail a retry that the scheduler had already begun.
- **Test:** `tests/cluster/test_outages.py`
