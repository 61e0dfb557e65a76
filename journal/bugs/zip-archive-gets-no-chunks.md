# A zip archive got no chunks

Status: fixed

- **Found by:** an independent test of files, object stores and databases
- **Showed as:** `to_zarr` into a `ZipStore` returned, and the array read as fill values. `zip://`
  kept one member.
- **Cause:** Each process reopened the archive, and wrote its own directory.
- **Fix:** A graph with an archive that is open for writing is refused before it is sent.
- **Cost:** Reading needs `mode="r"`.
- **Test:**
  `tests/libraries/test_unsafe_targets.py::test_an_archive_that_is_open_for_writing_is_refused`
