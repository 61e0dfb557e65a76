# A shuffle that is too large can fail late, and without its size

Status: fixed, and never released

- **Found by:** a test that failed in 18 of 80 runs on crowded cores
- **Showed as:** `ClusterFull` came after `full_timeout`, and said only that every worker was out of room.
- **Cause:** The check now waited for a nearly full cluster, and looked only at the latest block. By then that could be of a team which had just begun, and nothing more was made. A first guess, that workers run out below 90% of their room, changed nothing by itself.
- **Fix:** It looks at the oldest block too, and takes workers that have all run out for a full cluster. 120 of 120 runs then passed.
- **Test:** `tests/exchange/test_cluster.py::test_an_exchange_that_the_disks_cannot_hold_fails_before_they_fill`
