# A gang does not end if a rank's input is lost with it

Status: fixed

- **Found by:** an independent test of the fixes to trainings
- **Showed as:** A worker dies while `map_together` or XGBoost has every slot. The other ranks wait
  for the lost one, and nothing raises or is repeated. LightGBM waits in the same way for a frozen
  worker, which holds its rank's socket.
- **Cause:** `Gangs._fault` notices a lost rank only once it is ready to run again. This one waits
  for its input, which needs a slot that the other ranks hold, or can't be made again.
- **Fix:** A rank of a started gang that is waiting again counts as lost, whatever it waits for.
- **Cost:** None.
- **Test:** `tests/cluster/test_awaited_workers.py::test_a_gang_ends_when_a_rank_is_lost`
