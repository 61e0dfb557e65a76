# The cache gave the answer of another upload

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Two clients of one user uploaded their own releases of a library, and the second got the first's answer. A colleague's corrected archive went unnoticed too.
- **Cause:** A name had the set of its user's uploads, but not their order. Another user's counted only if a task had its file's name, which for an archive is no module's.
- **Fix:** Every upload that a task can import counts, in the asker's order of import. So anyone's new upload now makes everyone's cached tasks miss.
- **Test:** `tests/recall/test_coverage.py::test_each_client_finds_the_answer_of_its_own_archive` and `::test_a_colleagues_new_archive_counts`
