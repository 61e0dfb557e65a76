# A lost second copy is never restored if many are lost with it

Status: fixed

- **Found by:** an independent test of the main job on many nodes
- **Showed as:** After a worker with 35,000 held results died, about 3,000 stayed at one copy. A second loss destroyed them.
- **Cause:** Changes reached the policies through a queue that kept only the latest 20,000, and was emptied even if a policy was interrupted or suspended.
- **Fix:** Each policy has a backlog, from which a change goes only once the policy has finished a cycle with it. A cycle shows at most 4,000 held results, which keeps `Safeguard` within its time.
- **Cost:** Eight bytes for each result that a policy has yet to see.
- **Test:** `tests/core/test_second_copies.py`
