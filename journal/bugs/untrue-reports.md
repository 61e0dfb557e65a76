# Some of the dashboard's reports are untrue

Status: fixed

- **Found by:** an independent test of the dashboard in a browser
- **Showed as:** "Largest results" lists tiny values beside a held GiB. After a restart, a job's page blames a healthy worker for the outage, totals of spilled bytes disagree, and no result is hottest. Progress can fall back, a script's time includes its waits, a queued script is "running" in the history, and an idle cluster shows a rate of spilling.
- **Cause:** The list of large results was pruned and never refilled. A restart kept a group's count of tasks but not their time, so its next task seemed nine times the default. The rest were figures with unstated or wrong periods.
- **Fix:** `status` looks through all copies once the tracked ones no longer settle which are largest. A restored group gets its usual and longest time. A stage is guessed by the bytes that it reads, though [progress can still fall back](progress-falls-back.md). A script's time is that of its runs, as its driver measures them; a queued one says what it waits for. `queued` and `stuck` show on every screen, and the history finds a script by its id. The rate of spilling is of the last 2 s. Totals and reads, which a restart resets, now give their period, so "Hottest" still begins empty. Output shows as on a terminal, and unlisted scripts are counted.
- **Cost:** A search of all copies, 50,000 a turn, for at most about 1% of the scheduler's time. Past that many, the list is right only at a later look. Two more fields in a script's row.
- **Test:** `tests/observe/test_true_after_faults.py`, `tests/core/test_status.py`
