# A job that was sent only in part overwrites the rerun when its client returns

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A client was paused, or cut off, while it uploaded the partitions of a `to_parquet`. The rerun logged that it waited for that job, and then succeeded. The client came back, and 15 of the 16 files got the old job's rows. Both calls succeeded. If what had been sent has ended before the rerun begins, it does not wait at all.
- **Cause:** `Writers._first_left` counts only jobs that have an active task. A job whose received tasks have ended has none, though its client has more to send.
- **Fix:** A job counts from the question that precedes it, until its client has sent all that it will and that has ended. So does one of which nothing has arrived.
- **Test:** `tests/core/test_half_sent_writes.py`, and `test_a_job_counts_from_its_question_until_all_of_it_has_come_and_ended` in `tests/core/test_stopped_writers.py`
