# Locking paged memory passes the cap

Status: fixed

- **Found by:** an independent test of workers at their limits
- **Showed as:** A worker of 320 MiB held 710.
- **Cause:** `mlock` read a whole paged block back in one call. So did `pwritev2` with flags.
- **Fix:** `mlock` of paged memory gives `ENOMEM`, and vectors are written in pieces whatever their flags.
- **Test:** `tests/cluster/test_paging.py::test_paged_memory_is_not_locked`
