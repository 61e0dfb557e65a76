# A large inventory takes more than one policy cycle

Status: open

- **Found by:** timing a worker's reconnection
- **Showed as:** The view is right after about one cycle for each 120,000 results (200,000 while the judging was C), where one cycle is promised.
- **Cause:** Every copy is struck when the link closes, and is listed and judged again.
- **Fix:** Keeping such a worker on record for `worker_timeout` after its link closed was tried, and undone. If it had died, its tasks moved after 3.9 to 4.2 s, where 4 are promised, against 0.06 s, and a longer absence was no better. Faster judging would not do: an inventory of 3 million is 93 MB, and only decoding it took 1.3 s, or five cycles. It needs a record of copies that is switched off and on with no step for each, and a worker that sends only its changes.
- **Also tried:** A fast path for a copy whose checksum is on record took 7.1 to 7.8 µs a copy, against 8.6 to 9.8, on crowded cores. Only looking each key up, with nothing recorded, took 0.7 µs, or eight cycles for 3 million. So no design with a step for each copy keeps the promise. Neither was committed.
- **Cost:** None.
- **Test:** `tests/core/test_inventories.py`
