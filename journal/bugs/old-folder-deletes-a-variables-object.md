# An old state folder deletes the object of a variable

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A `Variable` was set to a future whose result was in the store, and the scheduler was killed. An older copy of its folder was started with no workers, and deleted the object.
- **Cause:** Only publishing gave the store a new stamp. It waited for that once for each name, and silently, for up to 300 s.
- **Fix:** Every change that keeps futures under a name is followed by one question with their keys. If the store knows any of them, that makes a new stamp and waits for it. The client logs the reason after 3 s. It costs a round trip for each `set` or `put` of a future, and one write to the store if the result is there.
- **Test:** `tests/cluster/test_stamped_names.py`, `tests/core/test_store_stamp.py`
