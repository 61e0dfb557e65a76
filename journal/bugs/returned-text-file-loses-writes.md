# Writes to a returned text file that is also open for reading never reach it

Status: fixed

- **Found by:** a test of the fix for [spent generators](second-run-reads-spent-generator.md)
- **Showed as:** A task returns `open(path, "w+")`, and another prints a row to it. There is no error, and the file is empty. With `"w"` it has the row.
- **Cause:** cloudpickle stores a readable text file as a `StringIO` of its text, so the result does not stay in its process.
- **Fix:** It stays in its process, as results that own files do. Clients and other processes still get a copy.
- **Cost:** Tasks that take it run in that process, and if it is lost it [can't be made again the same](unpicklable-input-diverges.md).
- **Test:** `tests/cluster/test_used_values.py::test_what_is_written_reaches_the_file`
