# A small job waited until all of an arriving graph had been queued

Status: fixed

- **Found by:** a second reading of a changed check
- **Showed as:** With 40,000 new tasks of another client's, a job of one task took 0.51 simulated
  seconds, against its test's limit of 0.5. It had taken 0.49 before a job's last result had to wait
  for the disk.
- **Cause:** Past 4,000 tasks to check, every new one joined the same queue, whoever's it was.
- **Fix:** A job's first 100 active tasks never join that queue.
- **Cost:** None.
- **Test:** `tests/scenarios/test_scale.py::test_a_small_job_is_served_while_a_large_graph_arrives`
