# A loop of persists keeps every task, if the state folder has no room for its results

Status: open

- **Found by:** a review of the night at its real width
- **Showed as:** After 300 rounds of `x = (x + 1).persist()` on 200 chunks, the scheduler had all 60,000 tasks. With 300,000 chunks, round 67 would be refused with `LimitExceeded`.
- **Cause:** A lineage was cut only once it had twice the bytes of its results, which chunks of any size never reach.
- **Fix:** In part. A lineage of over 32 rounds is now cut into the state folder once it has 20,000 tasks, and as many for each GiB of its results. Results of over 1 GiB must fit in a quarter of that disk's room. Larger ones can't go there, and to forget their lineage with no durable copy would turn a lost worker into lost data. Next: cut them into the store, or keep a round as one description of a layer.
- **What the store would take:** A result that is neither a literal nor able to run again, which is a new kind of stored fact. Its object would have to stay for as long as it has dependents, where objects now go with their last use. An object that the store damages would then be lost data, where it is now made again. This was not built.
- **Cost:** Saves are in the background, and write at most 54 KB for each task that the loop has run. Cutting at 20,000 tasks whatever the size was not chosen: 1,000 chunks of 100 MB would pass through the scheduler every 32 rounds, and be held on the workers meanwhile, to free 13 MB of records.
- **Test:** `tests/core/test_saving.py::test_a_long_loop_of_results_that_the_state_folder_cannot_hold_is_cut`. A loop of 4 GiB is cut only after 240 rounds, where `test_a_long_loop_of_large_results_is_cut` asks for 60
