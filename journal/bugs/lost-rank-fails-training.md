# A worker's death fails a training

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** XGBoost's or LightGBM's `fit`, or `map_together`, raises if a worker with a rank
  dies. XGBoost's also does if the scheduler restarts.
- **Cause:** The libraries give each rank the others' addresses before it starts, so no rank can
  start again elsewhere.
- **Fix:** The client repeats the whole call, up to twice, if one of the ranks' workers or the scheduler was lost (bridge/retraining.py). Lost parts are made again, and go to a spare worker or are shared among the rest. An error with no such loss is raised as before. `map_together` still runs its calls once, as it documents: they may have effects, and their caller gave them each other's addresses.
- **Cost:** The rounds done so far are lost. A training's own error is raised 2 s later, as the news of a loss may come after it.
- **Test:** `tests/libraries/test_boosting.py::test_training_outlasts_a_workers_death`
