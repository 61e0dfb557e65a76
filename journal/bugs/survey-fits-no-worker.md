# The survey of a wide shuffle fits no worker

Status: fixed

- **Found by:** a review of the night at its real width
- **Showed as:** 1,500 sources and 300,000 outputs failed with `TaskMemoryError` on workers of 256 MiB, after every source had been read.
- **Cause:** One task took every note, and each had a byte for every output.
- **Fix:** Notes leave out the last stage, and are [summed up in parts](../wide-surveys.md).
- **Cost:** One more step before the outputs of a shuffle of over 1,024 sources.
- **Test:** `tests/exchange/test_wide.py`
