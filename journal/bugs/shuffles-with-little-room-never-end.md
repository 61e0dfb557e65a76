# Shuffles in a row fail under constant losses, with little disk and no store

Status: open

- **Found by:** the simulator, as [shuffles were made to outlive their machines](../outliving-machines.md)
- **Showed as:** Two shuffles on disks of 2.5 times one of them had not ended after 200 s with the oldest of eight machines lost every 6 s, where 27 would do with no loss. With 4 times they end.
- **Cause:** There is no room for second copies of the blocks, so each loss reaches back to the first shuffle's sources. Making both shuffles' lost blocks again takes about as long as the next loss does to come.
- **Fix:** In part: such a job now [ends with `ClusterFull`](../outliving-machines.md#a-job-that-stands-still), which says to add disk or a store, once it has stood still for ten minutes and 20 losses. No try has yet made it give its answer.
- **Test:** `tests/scenarios/test_spot.py::test_they_end_with_little_room_and_no_store`
