# A large inventory takes more than one policy cycle

Status: open

- **Found by:** timing a worker's reconnection
- **Showed as:** The view is right after about one cycle for each 200,000 results, where one cycle is promised.
- **Cause:** Every copy is struck when the link closes, and is listed and judged again.
- **Fix:** Partly. A worker with over 200,000 copies keeps them on record, and gets no new work, for `worker_timeout` after its link closes. If it is back by then, the view lags only for what changed meanwhile. After a longer absence or a restart, the copies must have been struck, so that they could be made again, and each must be put back. Faster judging would not do for that: an inventory of 3 million is 93 MB, and only decoding it took 1.3 s, or five cycles. It needs a record of copies that is switched off and on with no step for each, and a worker that sends only its changes.
- **Cost:** If such a worker has really died, its results are made again up to `worker_timeout` later. Its tasks wait too, which can break the promise that a killed worker's tasks start elsewhere within 4 s. An independent test killed a worker with 205,000 results five times, on shared cores: its task started again after 3.86 to 4.18 s, once over 4 s, against 0.06 s with 195,000. A longer `worker_timeout` would lengthen that. Not fixed. Next: have `link_closed` move the tasks at once, and keep only the copies.
- **Test:** `tests/core/test_inventories.py`
