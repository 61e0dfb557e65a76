# A second run that differs deletes every copy of a published dataset

Status: fixed

- **Found by:** an independent test of the memory manager
- **Showed as:** One `retry` of a report ran a marked query again. It differed, and all 18 copies of
  six published parts were deleted.
- **Cause:** `Generations.refuse` and `seen_as` condemned all that came from the other version,
  whoever held it.
- **Fix:** Both go through `Generations._dispute`, which condemns only what nobody holds. A held
  result that was not lost stands. One that was lost with the run, or that a user has seen another
  version of, is *withheld*: it raises `ResultDiverged`, its copies are kept, and its user's `retry`
  releases it. The simulator reports any dispute that deletes a held result.
- **Cost:** A held summary can be delivered beside files that a second run has rewritten. Its client
  gets a warning.
- **Test:** `tests/scenarios/test_store.py::test_a_dataset_outlasts_a_second_run_of_its_source`,
  `tests/core/test_last_copies.py`
