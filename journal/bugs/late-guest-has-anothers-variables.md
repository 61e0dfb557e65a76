# A child that outlasts its parent beside a tied plugin goes on with the next job's variables

Status: fixed

- **Found by:** an independent test of nested tasks
- **Showed as:** A parent returned the future of a child that took 40 s, and was its [guest](../guests.md). After 30 s that future failed, but the child went on. It read a variable of the next job, and wrote that to its file. No release had this.
- **Cause:** The host stopped waiting after 30 s, and its process took the next task with the guest's thread still in it.
- **Fix:** A host waits for as long as any guest works. If all are cancelled or wait for 30 s, the host fails, and its process is ended. Raising in the thread was rejected, as it does not reach native code, and its handlers would still run in the next task.
- **Cost:** A parent whose cancelled child runs on for 30 s after it fails, and the plugin is set up afresh.
- **Test:** `tests/cluster/test_late_guests.py`
