# DuckDB in set-up hung later tasks

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** After `client.run` or a plugin had opened a connection, queries never ended.
- **Cause:** Every thread that libstdc++ starts was taken for Arrow's, and so as safe to lose in a fork.
- **Fix:** Such a thread belongs to the library that has its object's virtual table. Only listed libraries are safe.
- **Test:** `tests/cluster/test_native_pools.py::test_each_process_repeats_a_call_that_starts_threads_through_libstdcxx`
