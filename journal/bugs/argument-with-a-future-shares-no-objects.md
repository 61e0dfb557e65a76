# An argument that holds a future may share no objects with the call's other arguments

Status: fixed

- **Found by:** an independent review of [values that part](some-shared-values-still-part.md)
- **Showed as:** In `submit(f, network, network.station)` the task gets two stations, if `network` is an object that also holds a
  future, or a container with a future among over 1,000 objects. One machine and `distributed` give it one.
- **Cause:** A value that holds a future can't be pickled for its census (graph/tangles.py). Containers are opened instead, but linking
  their items takes their number squared.
- **Fix:** The census takes futures as references. Values that share objects are pickled as one if any holds a future, or if they are over
  1,000. A container is opened whatever its length, also if it is given twice or is the call's only object.
- **Cost:** A container with a future and other objects takes about twice as long to send: 2.7 s against 1.2 for 20,000 objects, on a busy
  machine. An object with a future is sent again with each argument that it shares objects with.
- **Test:** `tests/graph/test_parted_values.py::test_any_argument_that_holds_a_future_shares_its_other_objects`
