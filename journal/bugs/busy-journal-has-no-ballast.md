# A new scheduler that is never idle keeps no room for a full disk

Status: fixed

- **Found by:** an independent test of the fix to the ballast
- **Showed as:** A client published a value every 50 ms from a new scheduler's start. Another file filled the state disk 10 s later, and the next small job got no result. After an idle start, 500 such jobs ran. The last release fails that job too.
- **Cause:** `Journal._tidy` makes the ballast only after half a second with no write.
- **Fix:** It is made as the journal opens, and after any write once there is room.
- **Cost:** None.
- **Test:** `tests/runtime/test_journal.py::test_a_journal_that_was_never_idle_has_its_ballast`
