# The last worker can't retire while a release is on its way to the disk

Status: fixed

- **Found by:** a test of teardowns that failed once on a busy machine
- **Showed as:** `retire_workers` raised "no other worker has room for what w0 holds", though every future had been released.
- **Cause:** A released result stays until the release is in the journal. With no other worker, a retirement was given up as soon as one tick had moved nothing.
- **Fix:** It waits while any of the worker's results is waiting for that write.
- **Test:** `tests/core/test_retiring.py::test_the_last_worker_retires_though_a_release_is_slow_to_reach_the_disk`
