# Persisting a frame that is made from a persisted one makes that count as delivered

Status: fixed

- **Found by:** an independent test of a fix
- **Showed as:** An unseeded frame is persisted, and so is `frame + 0`. Nothing is fetched. After one
  worker is killed, both give `ResultDiverged`. Without the second `persist` they are made again.
- **Cause:** `seeds.label_for` hashes the first frame's partitions on the cluster, and `Awaited`
  fetches that hash unasked. The scheduler takes it for a result that the user has.
- **Fix:** Those tasks are marked as the client's own (`Options.incidental`). Neither fetching
  nor forgetting one makes anything count as delivered, and none is saved.
- **Cost:** none
- **Test:** `tests/client/test_second_persist.py::test_an_unseeded_frame_outlives_a_worker`
