# The fence on second runs misses some changes

Status: open

- **Found by:** reading the fence while it was rewritten
- **Showed as:** A second run can still change others' output unseen: through a program that talks
  to a server or is linked statically, a bare driver other than psycopg2, a function that a `SELECT`
  calls, a store other than S3, or a memory map if its first run was not seen to write a file.
- **Cause:** The gate sees only calls to the C library, and Python only the libraries that it knows.
- **Tried:** psycopg2 and Arrow's S3 client were added one by one, and others can be. Stopping every
  program or writable map would fail tasks that only read, as `np.memmap` asks for one by default.
- **Test:** the expected failures in `tests/task/test_fence.py`
