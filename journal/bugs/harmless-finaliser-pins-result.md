# A finaliser that destroys nothing keeps its result in one process

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** A result's `__del__` calls `os.makedirs(..., exist_ok=True)`, uses a temporary file, sends a metric, or waits for a thread. Each task then sees what earlier tasks changed in that result, and a task that takes two such results fails with `LimitExceeded`. 0.3 treated them as ordinary.
- **Cause:** Every finaliser is now rehearsed, and `are_harmless` in task/rehearsal.py counts nearly every audit event of `os`, `shutil` and `socket`, and a time-out, as harm.
- **Fix:** The rehearsal of every finaliser was undone. As before, only one whose code names a deletion is rehearsed. That reopens [finaliser-deletes-through-other-code](finaliser-deletes-through-other-code.md), which 0.3 had too. [An audit hook](../live-objects.md#finalisers) has since replaced the rehearsal.
- **Cost:** none
- **Test:** `tests/cluster/test_finalisers.py`
