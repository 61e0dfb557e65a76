# An argument that holds a future may share no objects with the call's other arguments

Status: open

- **Found by:** an independent review of [values that part](some-shared-values-still-part.md)
- **Showed as:** In `submit(f, network, network.station)` the task gets two stations, if `network` is an object that also holds a
  future, or a container with a future among over 1,000 objects. One machine and `distributed` give it one.
- **Cause:** A value that holds a future can't be pickled for its census (graph/tangles.py). Containers are opened instead, but linking
  their items takes their number squared.
- **Fix:** Not built. It is possible: take the census with futures as references, or pickle such a call's arguments together, as Dask does.
- **Test:** `tests/graph/test_parted_values.py::test_any_argument_that_holds_a_future_shares_its_other_objects`
