# A result that stayed in its process saw later tasks' changes to its input

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A generator over a shared dict summed the values that an unrelated task had doubled.
- **Cause:** The result referred to the loaded copy, which was lent again.
- **Fix:** What is lent to a task that makes or takes such a result is never lent again.
- **Cost:** Each such task loads its hot inputs anew.
- **Test:** `tests/cluster/test_isolation.py::test_a_result_that_stays_sees_no_later_change_to_its_input`
