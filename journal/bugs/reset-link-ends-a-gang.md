# A worker's brief reconnection ends a healthy gang

Status: fixed

- **Found by:** an independent test of the fixes to gangs
- **Showed as:** One worker's link to the scheduler is reset while `map_together` runs. It is back
  within a second, with its rank still running, but every rank fails: one "was lost with w0". If the
  ranks have every slot and take inputs that are made on their own workers, 0.3 went on. It also went
  on, until ranks that wait counted as lost, after a cut of 8 s or a late return to a restarted scheduler.
- **Cause:** `Membership.link_closed` takes a worker's tasks at once, and `Gangs._fault` ends the gang
  at the next tick. A rank that waited for its input used to last until `Claims._judge_run` adopted it.
- **Fix:** A rank that waits for its input again counts as lost only after 30 s.
- **Cost:** A gang whose rank has died with its input ends that much later.
- **Test:** `tests/client/test_broken_links.py::test_a_gang_outlives_a_reconnection`
