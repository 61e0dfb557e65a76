# An incremental search of an unseeded model fails after a lost worker

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A worker is killed during `IncrementalSearchCV` of a model with no `random_state`.
  The search raises `ResultDiverged`, where Dask carries on.
- **Cause:** The model that is trained again is not the one whose scores the search has been given.
- **Fix:** Small held results now get a copy on a second machine, a moment after they are made. That leaves a cluster of one machine, and a loss within that moment.
- **Earlier:** not tried. Only a second copy of each model would keep scores and models matched.
- **Cost:** none
- **Test:** `tests/libraries/test_lost_worker.py::test_an_incremental_search[None]`
