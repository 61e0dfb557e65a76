# A second copy waits behind another client's

Status: fixed

- **Found by:** an independent test of the main job on many nodes
- **Showed as:** A model had one copy 20 s after it was made, because another client had just made 84,000 small results. One kill lost it.
- **Cause:** `Safeguard` had one queue for all.
- **Fix:** Each client has a queue for collections and one for single results, and the queues take turns.
- **Cost:** None.
- **Test:** `tests/core/test_second_copies.py`
