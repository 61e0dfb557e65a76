# With a store, the last worker drops the only good copy of a scattered value

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** A sector rots under the value's file in the state folder, and all workers are
  stopped. They exit with 0, and the published dataset gives `DataLost`.
- **Cause:** `Storing.take` dropped whatever the state folder has, and nobody read the folder's
  copy.
- **Fix:** `LastCopies` drops only once the file or journal row has been read whole, after the drop
  was proposed. A damaged file is first mended from the worker. After 10 s without success, the
  worker stops as it would with no store.
- **Cost:** Shrinking to nothing reads each such value once.
- **Test:** `tests/cluster/test_damaged_literals.py`,
  `tests/core/test_folders_copies.py::test_the_last_worker_drops_a_literal_only_once_it_is_read_back_whole`
