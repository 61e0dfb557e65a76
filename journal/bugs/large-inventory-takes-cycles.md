# A large inventory takes more than one policy cycle

Status: open

- **Found by:** timing a worker's reconnection
- **Showed as:** The view is right after about one cycle for each 200,000 results, where one cycle is promised.
- **Cause:** Every copy is struck when the link closes, and is listed and judged again.
- **Fix:** Not tried. Faster judging would not do: an inventory of 3 million is 93 MB, and only decoding it took 1.3 s, or five cycles. A worker must send only what has changed since its last link, and the scheduler must keep a lost worker's copies on record as dormant, with no step for each.
- **Cost:** None.
- **Test:** `tests/core/test_inventories.py`
