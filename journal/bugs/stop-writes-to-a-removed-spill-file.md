# A worker writes its results to a removed file, and exits with 0

Status: fixed

- **Found by:** an independent test of workers, spilling and the store
- **Showed as:** A cleaner had removed the spill folder. After SIGUSR1 the status was 0, and every result was gone.
- **Cause:** Nothing looked at the file's links after the start. Rows that the catalogue's disk refused did not count either.
- **Fix:** A stop logs either loss, and exits with 3.
- **Cost:** None.
- **Test:** `tests/cluster/test_spill_folders.py`
