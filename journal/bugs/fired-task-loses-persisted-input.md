# A fired task lost its persisted argument when its client closed

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** The task failed with `DataLost`, and nobody was told.
- **Cause:** The scheduler did not know of futures inside an argument.
- **Fix:** As for [passed-collection-is-freed-early](passed-collection-is-freed-early.md).
- **Cost:** The same.
- **Test:**
  `tests/client/test_contained_futures.py::test_a_fired_task_keeps_a_persisted_argument_after_its_client_has_left`
