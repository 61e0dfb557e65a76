# A reader that held a file's lock lent its slot, and the job hung

Status: fixed

- **Found by:** `da.from_array(on_s3, lock=a_file_lock)`, which takes 10 s in 0.4
- **Showed as:** the job never ended.
- **Cause:** the borrower waited for the reader's lock, and the reader for the borrower's slot. The
  worker sees only waits for the cluster's own locks.
- **Fix:** After 5 s in which no reader has got a slot, they start again, and their groups lend no more
  (`core/worker/lending.py`).
- **Cost:** 5 s in such a job. Behind a task that is far longer than its group's others, a few reads
  are made twice, and the group's other reads on that worker no longer overlap.
- **Test:** `tests/core/test_lending.py::test_it_starts_again_if_the_borrower_waits_for_a_lock_and_its_group_lends_no_more`
