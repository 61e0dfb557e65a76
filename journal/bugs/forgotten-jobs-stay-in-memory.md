# A scheduler with many tasks grows with every job

Status: fixed

- **Found by:** an independent test under load
- **Showed as:** With 25,000 results held, the scheduler grew by 2.5 KiB for each small job, without end: from 97 to 124 MiB in 12,000 jobs.
- **Cause:** A job and its groups refer to each other, as do a session and its latest groups, so a forgotten one waited for a full collection. The scheduler makes that only while it has under 20,000 tasks.
- **Fix:** Both cycles are broken as the job or the session ends. The same run now stays at 97 MiB.
- **Test:** `tests/core/test_forgotten_jobs.py`
