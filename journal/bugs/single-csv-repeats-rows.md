# `to_csv(single_file=True)` repeated rows after a lost worker

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** A worker was killed while it wrote a partition. The call returned, and the file had
  some of that partition's rows twice.
- **Cause:** Dask's tasks append, and the second run appended after what the first had written.
- **Fix:** Each task is told where the one before it ended, and writes from there
  (`dask_compat/single_csv.py`). It leaves bytes that are already right, so a needless second run of
  an early partition spares the later ones. Staged parts have
  [since replaced that](../writers.md#commits-that-can-be-repeated), and it is kept for stored tasks.
- **Cost:** One more small task for each file.
- **Test:** `tests/libraries/test_single_csv.py`
