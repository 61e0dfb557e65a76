# One CSV file on S3 left its parts, or needed more rights

Status: fixed

- **Found by:** independent tests of the connectors and of daily work
- **Showed as:** A second copy of every row in a folder with brackets, and `PermissionError` with a
  key that may not list.
- **Cause:** The parts' names went to `rm`, which takes patterns. They were listed before the commit
  and to remove them.
- **Fix:** Parts are removed by name, and not listed if that is refused. A lone partition goes
  straight to its object.
- **Test:** `tests/objects/test_single_csv.py::test_parts_are_removed_from_a_folder_with_brackets`
  and `test_one_file_needs_no_right_to_list_and_one_partition_none_to_read`
