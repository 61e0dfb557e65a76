# A loop of persists keeps every task, if its results have over 1 GiB

Status: open

- **Found by:** a review of the night at its real width
- **Showed as:** After 300 rounds of `x = (x + 1).persist()` on 200 chunks, the scheduler had all 60,000 tasks. With 300,000 chunks, round 67 would be refused with `LimitExceeded`.
- **Cause:** A lineage was cut only once it had twice the bytes of its results, which chunks of any size never reach.
- **Fix:** In part. A lineage of over 20,000 tasks and 32 rounds is now cut into the state folder, if its results have at most 1 GiB. Larger ones can't go there, and to forget their lineage with no durable copy would turn a lost worker into lost data. Next: cut them into the store, or keep a round as one description of a layer.
- **Cost:** Up to 1 GiB is written to the state folder, in the background, at most once in 32 rounds.
- **Test:** `tests/core/test_saving.py::test_a_long_loop_of_large_results_is_cut`
