# The last writer of a shared file owns all of it

Status: open

- **Found by:** an independent test of the fixes to the fence
- **Showed as:** After a lost worker, a second run silently cleared later rows from an SQLite file
  in which its `repeatable` input rebuilds another table. A task that was the last to insert rows
  through `sqlite3` also inserts them again.
- **Cause:** A run stamps each file that it writes to, even in part. A `repeatable` input that runs
  again takes fresh stamps, which cover others' later work, and lends them to its takers.
- **Tried:** Nothing yet. A run could stamp only files that it created or replaced whole.
- **Test:** `tests/cluster/test_unseen_effects.py::test_a_second_run_spares_later_rows_in_a_file_that_its_input_adds_to`
  and `tests/task/test_fence.py::test_it_does_not_add_rows_again_through_sqlite3_though_it_wrote_last`
