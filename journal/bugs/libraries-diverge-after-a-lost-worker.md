# dask-ml's searches, Prefect's flows and XGBoost's `predict` failed after one lost worker

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** After a worker was killed, searches and flows raised `ResultDiverged`, and XGBoost's
  predictions for a `DaskDMatrix` never came.
- **Cause:** dask-ml's results hold the time that a fit took, and Prefect's hold timestamps and ids,
  so a result that was made again always differed. XGBoost pins each prediction to a worker.
- **Fix:** Those timings (`bridge/timings.py`), and all of a Prefect state but its type, message and
  value, are left out of a result's meaning. Predictions only prefer their worker. A like report for
  dask-ml's `CountVectorizer` could not be repeated. An
  [unseeded model](unseeded-search-diverges.md) differs, so it is saved.
- **Cost:** A search may report the timing of either run.
- **Test:** `tests/libraries/test_lost_worker.py`,
  `tests/libraries/test_orchestrators.py::test_a_prefect_flow_outlasts_a_worker`
