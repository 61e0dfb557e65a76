# An incremental search of an unseeded model fails after a lost worker

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A worker is killed during `IncrementalSearchCV` of a model with no `random_state`.
  The search raises `ResultDiverged`, where Dask carries on.
- **Cause:** The model that is trained again is not the one whose scores the search has been given.
- **Fix:** Each step's model is marked unique if it has no seed, and is then [saved before it is scored](returned-frame-diverges.md). So no score outlives its model, even on one machine.
- **Cost:** A search of 8 small unseeded models for 40 steps took 4.1 s, against 3.1 s with seeds, in one run on a busy machine. A model of over 16 MiB is not saved, and still needs a seed.
- **Test:** `tests/libraries/test_lost_worker.py::test_an_incremental_search[None]`
