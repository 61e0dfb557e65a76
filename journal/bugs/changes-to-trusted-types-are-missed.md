# Changes to Enums, Arrow buffers and a masked array's flags reached later tasks

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Later tasks on a hot value saw each of these changes.
- **Cause:** The types were taken never to change, or were judged by a pickle that lacks the flag.
- **Fix:** Arrow's buffers, the members and class of an Enum that came by value, and the flag are watched. A process in which an Enum's value has changed is replaced.
- **Cost:** Arrow's buffers are digested once, when a value that holds them is kept.
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_a_kept_value_works_and_reaches_no_later_task`
