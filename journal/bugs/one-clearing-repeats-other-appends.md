# A script that clears one file makes its tasks append to another twice

Status: fixed

- **Found by:** reading the rules for restarted scripts
- **Showed as:** A script emptied one file, and its task appended to that and to a ledger. It started over, and the ledger had the row twice.
- **Cause:** One plain clearing was taken for the script's word that starting over was safe.
- **Fix:** It starts over only if it clears each file and table that was added to, and fails before its change otherwise.
- **Test:** `tests/recall/test_clearing.py::test_one_clearing_is_no_cause_to_repeat_another_append`
