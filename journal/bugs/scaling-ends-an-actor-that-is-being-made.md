# Scaling down ends an actor that is being made

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** `scale(1)` stopped the worker that was running a constructor, and kept an idle one. The actor answered for a minute, while `scale` stood, and was then lost.
- **Cause:** `Cluster.actors_on` counts an actor only once its constructor has returned.
- **Fix:** An actor counts for its worker from when it is sent there.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_scaling_down_spares_an_actor_that_is_being_made`
