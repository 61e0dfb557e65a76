# A chain loses its slot if it is counted between two steps

Status: fixed

- **Found by:** an independent test of the fixes to scripts, quotas and training
- **Showed as:** In the simulator, a chain of 20 ms tasks waited behind another user's for most of a second, and so had 0.78 of its slot.
- **Cause:** The census came after one step had ended and before the next was ready. It saw only one user, and ended the contest.
- **Fix:** A chain that had a ready task at the last census still counts at this one.
- **Cost:** A contest may last one cycle longer than its chain.
- **Test:** `tests/scenarios/test_shares.py::test_a_chain_of_brief_tasks_has_its_slot`
