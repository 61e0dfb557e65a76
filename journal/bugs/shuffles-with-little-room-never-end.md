# Shuffles in a row fail under constant losses, with little disk and no store

Status: fixed

- **Found by:** the simulator, as [shuffles were made to outlive their machines](../outliving-machines.md)
- **Showed as:** Two shuffles on disks of 2.5 times one of them had not ended after 200 s with the oldest of eight machines lost every 6 s, where 27 would do with no loss. With 4 times they end.
- **Cause:** Second copies took the room that lost blocks needed to be made again. A silent machine's room counted beside its replacement's, so they were made just then. They were dropped again from the newest workers, so the oldest stayed too full to run a task.
- **Fix:** A silent worker's room does not count, copies go at 72% and from their fullest holder, and a refused task goes to roomy workers first. [The figures](../outliving-machines.md#room-to-make-blocks-again).
- **Cost:** With disks of 3.4 times one shuffle, the night takes 47 s where it took 44.
- **Limit:** Where a loss takes longer to make good than the next does to come, the job still [ends with `ClusterFull`](../outliving-machines.md#a-job-that-stands-still).
- **Test:** `tests/scenarios/test_spot.py::test_they_end_with_little_room_and_no_store`, and the one after it
