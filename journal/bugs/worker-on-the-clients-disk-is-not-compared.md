# A deployment mixes a job that has one worker on its client's disk

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** One worker shared the client's files, and another had its own. Both were deployed during a job, which gave `(1, 22)`.
- **Cause:** A task did not report the files of its job's edition, so the scheduler heard of only the later version.
- **Fix:** It reports those too. A process packs its report once, and the scheduler reads none until a job has two that differ.
- **Test:** `tests/recall/test_bystanders.py::test_a_worker_on_the_clients_disk_is_compared_with_the_others`
