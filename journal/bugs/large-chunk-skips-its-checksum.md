# A large Zarr chunk's checksum was not verified

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A turned bit gave a wrong sum, where Dask raises an error.
- **Cause:** The first answer was closed after 6 MiB, and ranges carry no checksum.
- **Fix:** An answer that has a checksum is read to its end, unless s3fs itself would use ranges.
  Only Dask's own readers are routed at all.
- **Cost:** On a store that sends checksums, a chunk of 6 to 50 MiB comes over one connection. A
  user's own read is no faster than s3fs makes it.
- **Test:** `tests/objects/test_ranges.py::test_a_whole_objects_checksum_is_verified` and
  `test_readers.py::test_a_users_own_read_makes_s3fss_requests`
