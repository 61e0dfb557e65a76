# A restore runs the tasks of a dataset that it knows to be out of date

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A dataset was replaced after the backup. The restored scheduler refused it to readers, yet recomputed it, and its four tasks appended their rows again.
- **Cause:** Whatever a name held was let go on, before any worker had shown which names had changed.
- **Fix:** When a worker shows a dataset to be out of date, the tasks that no other name needs wait for their user again. `allow_older=True` lets them go on.
- **Cost:** Such a dataset is computed only when it is asked for. Tasks that have started before that worker is back go on, as does the work of an outdated variable.
- **Test:** `tests/core/test_restored.py::test_an_outdated_datasets_work_waits_until_it_is_asked_for`
