# A damaged row of the history stopped a crashed scheduler's start

Status: fixed

- **Found by:** a review of the journal's [appended commits](../appended-commits.md)
- **Showed as:** "write 1 does not match its checksum", if the row was still in the journal's tail. Once filed, it cost only itself.
- **Cause:** One checksum covered a whole commit in the tail, so it could not tell history from work.
- **Fix:** The history's rows lie outside that checksum, each with a hash of its own. A damaged one is dropped, and damaged work is still refused.
- **Cost:** 12 bytes and a hash for each such row
- **Test:** `tests/runtime/test_journal_tail.py`
