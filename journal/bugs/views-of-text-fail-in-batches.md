# A large Parquet file with Arrow's views of text could not be read

Status: fixed

- **Found by:** random programs over untidy files
- **Showed as:** `ArrowNotImplementedError`, if a `string_view` column was beside categories, or integers with nulls. No result was wrong.
- **Cause:** Witnesses were picked with `take`, which Arrow lacks for views.
- **Fix:** They are sliced, and then copied.
- **Cost:** none
- **Test:** `tests/random_programs/test_finds.py::test_a_file_with_views_of_text_is_read_in_batches`
