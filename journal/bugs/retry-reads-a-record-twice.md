# A retry reads the same part of a shared binary file as another task

Status: fixed

- **Found by:** an independent test of the fix for [shared inputs](retry-gives-up-a-shared-input.md)
- **Showed as:** A task returns `open(path, "rb")`, and three others each read the next record. The first raises before it reads, and is tried again after the second. They give `a`, `a` and `b`, with no error. Before files were put back they gave `b`, `a` and `c`.
- **Cause:** `_rewind` in `task/staying.py` puts a second run back where its first began, and then restores the file's place, even if that first run read nothing and another task has read those bytes since.
- **Fix:** Each run's end in the file is noted too. One that ended where it began is not put back. [Counting takers](../live-objects.md#second-runs) has since replaced this.
- **Cost:** none
- **Test:** `tests/cluster/test_used_values.py::test_no_record_is_read_twice`
