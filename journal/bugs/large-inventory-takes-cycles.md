# A large inventory takes more than one policy cycle

Status: open

- **Found by:** timing a worker's reconnection
- **Showed as:** The view is right after about one cycle for each 200,000 results, where one cycle is promised.
- **Cause:** Every copy is struck when the link closes, and is listed and judged again.
- **Fix:** Not tried. A worker could send only what has changed since its last link.
- **Cost:** None.
- **Test:** `tests/core/test_inventories.py`
