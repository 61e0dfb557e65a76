# scikit-learn estimators that share a generator among jobs were refused

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `LatentDirichletAllocation(random_state=0, n_jobs=2)` failed with "drew the same
  random numbers".
- **Cause:** The guard applied to joblib's batches, which get copies in joblib's own processes too.
- **Fix:** They are exempt. Tasks that a user submits with one seeded Optuna sampler are still
  refused, since they would try the same parameters.
- **Cost:** None.
- **Test:**
  `tests/cluster/test_draws.py::test_joblibs_batches_each_draw_from_a_copy_as_in_its_own_processes`
