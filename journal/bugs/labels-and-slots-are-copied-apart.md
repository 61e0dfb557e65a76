# One call's arguments are copied apart through labels and slots

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `series.get(station)` gave None in a task that took both. An object with slots and
  its own hash became two if it was passed twice. Version 0.4's `submit` was right.
- **Cause:** The search for shared objects skipped such classes, and pandas' labels and categories.
- **Fix:** It looks into them.
- **Cost:** Labels that are objects are read once more, in a call with a second such argument.
- **Test:** `tests/graph/test_parted_values.py::test_labels_and_slots_share_a_calls_objects`
