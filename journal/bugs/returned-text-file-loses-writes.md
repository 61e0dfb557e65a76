# Writes to a returned text file that is also open for reading never reach it

Status: open

- **Found by:** a test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns `open(path, "w+")`, and another prints a row to it. There is no error, and the file is empty. With `"w"` it has the row.
- **Cause:** cloudpickle stores a readable text file as a `StringIO` of its text, so the result does not stay in its process.
- **Fix:** not tried. It could stay, as results that own files do, but a retry that reads it would then need its position put back.
- **Cost:** none
- **Test:** `tests/found/test_returned_files.py::test_what_is_written_reaches_the_file`
