# An object that was replaced after planning was read in part

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** 2,001 of a CSV file's 5,000 new rows, and two of a Parquet file's five new row
  groups, with no error.
- **Cause:** A task that had all of a file read the new version, but by the old one's length or row
  groups.
- **Fix:** A CSV file's only block is all of the new version. A part with planned row groups raises
  `FileExpired`, also where options leave the read to Dask.
- **Test:**
  `tests/objects/test_readers.py::test_the_only_block_of_a_replaced_file_is_all_of_the_new_one` and
  `test_a_file_whose_row_groups_were_planned_may_not_be_replaced`
