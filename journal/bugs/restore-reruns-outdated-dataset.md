# A restore runs the tasks of a dataset that it knows to be out of date

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A dataset was replaced after the backup. The restored scheduler refused it to readers, yet recomputed it, and its four tasks appended their rows again.
- **Cause:** Whatever a name held was let go on, before any worker had shown which names had changed.
- **Fix:** [All restored work waits for its user](restore-forgets-unwitnessed-cancellation.md). `allow_older=True` lets such a dataset's go on.
- **Cost:** It is computed only when it is asked for.
- **Test:** `tests/core/test_restored.py::test_an_outdated_datasets_work_waits_until_it_is_asked_for`
