# A damaged literal waits minutes for its repair

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A file was found damaged while its holders were frozen for 12 s. They were healthy for the next 40 s, and when they were lost so was the dataset.
- **Cause:** The rest between checks is 50 times the last check's time, which included the wait for frozen holders.
- **Fix:** While any file is left to mend, the rest is at most 2 s.
- **Cost:** While a file can't be mended, all are looked at every 2 s.
- **Test:** `tests/runtime/test_mending.py`
