# An adaptive cluster never grew for ranks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Three ranks on one slot never ran.
- **Cause:** Waiting ranks were not counted as demand.
- **Fix:** The largest gang's size is the least number of slots that are wanted.
- **Cost:** None.
- **Test:** `tests/deploy/test_adapt.py::test_ranks_call_for_a_slot_each`
