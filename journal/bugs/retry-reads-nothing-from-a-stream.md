# A retry reads nothing from a stream that can't say whether it seeks

Status: fixed

- **Found by:** an independent test of the fix for [files that can't be rewound](retry-cannot-rewind-its-file.md)
- **Showed as:** A task returns a member of `tarfile.open(path, "r|gz")`, or a `GzipFile` of an object that has only `read`. Another reads it and raises. Its retry silently gets `b""`. Before files were put back, both were opened again and answered.
- **Cause:** `seekable` raises `AttributeError`, which `_second_run_needs` in `task/staying.py` takes to mean that a second run needs nothing.
- **Fix:** A file that can't say counts as one that can't seek, and is made again. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_a_member_of_a_streamed_archive` and `test_gzip_of_what_can_only_read`
