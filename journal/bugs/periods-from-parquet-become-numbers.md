# Periods from Parquet became numbers

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Files that tasks had written gave 600 for 2020-01, and dicts for intervals.
- **Cause:** pandas registers its Arrow types only in the process that writes them, or that reads
  with pandas itself.
- **Fix:** They are registered once a process has imported both pandas and Arrow's readers.
- **Cost:** One small import.
- **Test:** `tests/serialization/test_script_classes.py`, "periods that a task wrote are read as
  periods"
