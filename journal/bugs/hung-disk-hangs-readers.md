# A spill disk that stops answering hangs every worker that reads from it

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** One worker's spill disk stops answering. After 150 s, 15 of 90 tasks still waited
  for inputs that take 0.02 s to make. The three healthy workers each had their only slot waiting
  too. `status` showed all as running, and named no disk.
- **Cause:** A read has no deadline, and is timed only when it ends, so the disk never counts as
  slow or failing. `send_slowly` tells readers for ever that the answer is on its way, so nobody
  finds the holder unreadable.
- **Fix:** When no read has ended for 20 s, peers' requests fail, all that is only on that disk is
  set aside as for a read error, and the worker stalls with that reason until the disk answers.
  Its tasks and backlog go to the others, as they do when no write has ended for as long.
- **Cost:** 20 s of waiting, and the work that is done again.
- **Test:** `tests/cluster/test_sick_disks.py::test_a_job_goes_on_without_a_hung_disk`,
  and `tests/core/test_rereading.py`
