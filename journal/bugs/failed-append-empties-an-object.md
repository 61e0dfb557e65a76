# A failed append emptied the object

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A file of 1,000 rows had none after its GETs had failed, or if its path had
  brackets.
- **Cause:** s3fs fetches the old bytes in its file's `__init__`. If that raised, the garbage
  collector closed the file, which committed it empty.
- **Fix:** An append goes through `Upload`, which commits only when told to. It fetches a small
  object and has the store copy a large one.
- **Test:** `tests/objects/test_single_csv.py::test_a_failed_append_leaves_the_old_bytes` and
  `test_an_append_keeps_the_old_bytes`
