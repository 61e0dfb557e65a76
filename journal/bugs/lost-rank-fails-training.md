# A worker's death fails a training

Status: open

- **Found by:** an independent review of 0.3's promises
- **Showed as:** XGBoost's or LightGBM's `fit`, or `map_together`, raises if a worker with a rank
  dies. XGBoost's also does if the scheduler restarts.
- **Cause:** The libraries give each rank the others' addresses before it starts, so no rank can
  start again elsewhere.
- **Fix:** Not tried yet. The whole call would have to be repeated, from the client.
- **Cost:** None.
- **Test:** `tests/libraries/test_boosting.py::test_training_outlasts_a_workers_death`
