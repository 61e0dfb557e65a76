# A task that fits a cap of 384 MiB is refused under one of 416

Status: fixed

- **Found by:** tightening a test that had been given a larger cluster
- **Showed as:** A look-up in a frame of 4 million labels raised `TaskMemoryError` under caps of 400 to 448 MiB.
- **Cause:** Blocks of up to a twelfth of the cap come from the heap. Past 384 MiB that took in the 32 MiB arrays of pandas' hash table, which were then copied as they grew.
- **Fix:** A task whose need is unknown, or over a third of the cap, takes only blocks of up to a 48th from the heap.
- **Cost:** Such tasks get new pages for more of their arrays.
- **Test:** `tests/bench/test_workloads.py::test_large_jobs_match_their_references_at_a_small_size[sessions]`
