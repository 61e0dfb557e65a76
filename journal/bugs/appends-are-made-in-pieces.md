# Appends of over 1 MiB tear each other

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** Lines of paged tasks, and of any that appended to a file in memory, were mixed. One `sendfile` to such a file copied 1 MiB, and a long `readv` of a pipe waited for more.
- **Cause:** The gate made such calls in pieces, so that it could hold them to the cap.
- **Fix:** [Room is made for a whole append first](../whole-transfers.md), and only stored bytes are read in pieces.
- **Test:** `tests/cluster/test_paging.py::test_paged_appends_stay_whole`
