# A finished task's request from native code is repeated, with no warning

Status: fixed

- **Found by:** an independent test of the connectors
- **Showed as:** A task appended to a Delta table on S3, and returned 8 KB. Its worker was lost, and it appended again.
- **Cause:** Only Python's HTTP clients and Arrow were watched, so the task counted as pure and its result was not saved.
- **Fix:** The gate notes which library connects each socket. A send on one that no hook watches is a side effect, as a program is. See [native requests](../native-requests.md).
- **Cost:** A task that only reads through such a library, as Polars and GDAL do from S3, counts as having side effects too.
- **Test:** `tests/task/test_native_sends.py`
