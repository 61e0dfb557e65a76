# A stopped writer left a file cut short

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** A short file in place of a whole one, with `mode="w+"` or a `DirFileSystem`.
- **Cause:** Only three modes on a bare disk got drafts.
- **Fix:** The `+` is ignored, and wrappers are looked through. For Arrow's remote file systems,
  which can't abandon an upload, a temporary file comes first.
- **Cost:** Room for that file.
- **Test:** `tests/libraries/test_unsafe_targets.py::test_a_file_is_drafted_however_it_is_opened`
