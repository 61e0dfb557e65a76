# A damaged row of the history stopped a crashed scheduler's start

Status: fixed. No release had it.

**Found by** a review of the journal's [appended commits](../appended-commits.md).

**Symptom.** A damaged row of the history is meant to cost only that row. If the row was still in the
journal's tail, as after a crash, the scheduler refused its state folder: "write 1 does not match its checksum".

**Cause.** One checksum covered a whole commit in the tail, so it could not tell history from work.

**Fix.** The history's rows lie outside that checksum, each with a hash of its own. A damaged one is
dropped. Damaged work is still refused.

**Test.** `tests/runtime/test_journal_tail.py`
