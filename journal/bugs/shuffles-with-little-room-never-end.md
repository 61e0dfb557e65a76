# Shuffles in a row never end under constant losses, with little disk and no store

Status: open

- **Found by:** the simulator, as [shuffles were made to outlive their machines](../outliving-machines.md)
- **Showed as:** Two shuffles on disks of 2.5 times one of them had not ended after 200 s with the oldest of eight machines lost every 6 s, where 27 would do with no loss. With 4 times they end.
- **Cause:** There is no room for second copies of the blocks, so each loss reaches back to the first shuffle's sources. The second opens only once all its blocks exist at one moment.
- **Fix:** None yet. Next: measure blocks as they are made, and open an exchange once each has been. [Two other tries](../outliving-machines.md#not-waiting-out-a-silence) failed. Until then, give the cluster a store, or more disk.
- **Test:** `tests/scenarios/test_spot.py::test_they_end_with_little_room_and_no_store`
