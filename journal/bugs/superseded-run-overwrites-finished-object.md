# A thawed worker overwrote a finished object

Status: fixed

- **Found by:** moving real work from Dask, in 0.4
- **Showed as:** Two exports shared a connection, and their worker paused. The job finished
  elsewhere, and the old run then put 700 rows over 2,000.
- **Cause:** A superseded run whose process kept a result was interrupted, not killed.
- **Fix:** It is always killed.
- **Cost:** The results that its process kept.
- **Test:**
  `tests/cluster/test_stopping.py::test_a_superseded_run_is_killed_though_its_process_keeps_a_result`
