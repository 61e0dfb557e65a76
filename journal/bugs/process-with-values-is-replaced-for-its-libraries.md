# A process that kept partitions loaded was replaced for having its own NumPy

Status: fixed, and never released

- **Found by:** a test that failed in 3 or 4 runs of 12 on overloaded cores, and bisection
- **Showed as:** Persisted objects were loaded again by every task.
- **Cause:** A process's own copy of libraries had begun to count as a leak. With the values that it kept, that could pass the limit at which a process is replaced.
- **Fix:** Libraries don't count against a process that keeps values.
- **Test:** `tests/cluster/test_shared_values.py::test_persisted_objects_stay_loaded_and_unchanged`
