# The cache missed a change to a file that a reader fetched from a web server

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** `read_csv` and `read_text` of an `http://` address gave the old rows, though the server sent a new ETag.
- **Cause:** The client listed the parent folder, and took its 404 for a version of zero.
- **Fix:** Each file that is read is looked up through its own file system, and one with no version misses.
- **Test:** `tests/recall/test_coverage.py::test_a_readers_web_file_counts_by_its_tag`
