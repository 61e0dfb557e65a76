# Each `submit` sends the user's source again

Status: fixed

- **Found by:** an independent test of [editions](../a-job-carries-its-modules.md)
- **Showed as:** Once a client had named a package of 20 files, each `submit` of any function sent 15 KB in place of 0.7 KB.
- **Cause:** Each batch had its whole kit, which now has source in it.
- **Fix:** A batch whose kit is the last that its connection carried has a mark in its place, which makes it 0.8 KB. A task process also looks at the edition's files only once, and not for each submission: 300 calls in turn into a package of 300 files took 1.7 s of processor time for 2.5 s, in one run each. A burst of 3,000 still takes 3.5 s for 1 s, as the client looks at each file for each call.
- **Test:** `tests/recall/test_repeated_kits.py`
