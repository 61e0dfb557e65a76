# A task can neither renew nor release a flock that set-up took

Status: fixed

- **Found by:** an independent test of the third fixes to task processes
- **Showed as:** Set-up opens a file to read and write, and takes a `flock`. A task that locks the same file object again waits for ever, or gets `BlockingIOError`. One that unlocks it releases nothing. Both worked in 0.3.
- **Cause:** `flock` in gate/positions.c always acts on the process's own descriptor, even when the lock is on the shared one.
- **Fix:** `flock` acts on the shared descriptor while that holds a lock, which only set-up can have put there.
- **Cost:** One read of `/proc` for each `flock` on such a file.
- **Since:** Offsets are [no longer emulated](../set-up-scopes.md#files): a task that could overwrite another's bytes fails, and says what to do.
- **Test:** `tests/cluster/test_held_tasks.py::test_a_task_renews_and_releases_it`
