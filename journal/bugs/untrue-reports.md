# Some of the dashboard's reports are untrue

Status: open

- **Found by:** an independent test of the dashboard in a browser
- **Showed as:** "Largest results" lists tiny values beside a held GiB. After a restart, a job's page blames a healthy worker for the outage, totals of spilled bytes disagree, and no result is hottest. Progress can fall back, a script's time includes its waits, a queued script is "running" in the history, and an idle cluster shows a rate of spilling.
- **Cause:** The list of large results is pruned and never refilled, and an outage counts in a task's time. The rest are not traced.
- **Fix:** Not tried.
- **Cost:** None.
- **Test:** `tests/core/test_status.py`, for the first only
