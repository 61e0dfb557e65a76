# A restarted worker could take a late answer by post for its own

Status: fixed

- **Found by:** an independent review of fetching by post, before any release had it
- **Showed as:** It was only read. A section is checked against its own checksum alone, so an output could have had another's rows.
- **Cause:** Each process numbered its requests from 0, and answers go by address.
- **Fix:** The numbers start at random.
- **Test:** `tests/runtime/test_post.py::test_a_late_answer_to_an_earlier_process_is_not_taken_for_ones_own`
