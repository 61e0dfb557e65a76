# An actor's dropped call fails silently, after another's argument has crashed

Status: fixed

- **Found by:** an independent test of the fixes to actors and placement
- **Showed as:** A call raised `DataLost` because its argument had crashed. A later call, whose future was dropped, failed too. The next call ran, and `close` raised nothing.
- **Cause:** `Call.hear` takes any `DataLost` or `KilledWorker` for the loss of the actor, after which dropped calls are not told of until one succeeds.
- **Fix:** The actor counts as lost only if the failure is its own or the call's, and not an argument's.
- **Test:** `tests/cluster/test_actors_and_gangs_at_the_edges.py::test_a_dropped_call_is_heard_though_an_earlier_ones_argument_crashed`
