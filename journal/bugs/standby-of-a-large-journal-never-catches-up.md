# A standby never caught up with a large journal

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** It copied 200 MiB again and again, at 8 MiB/s.
- **Cause:** It stopped reporting once a write had taken 5 s, and the leader dropped it after 30 s
  of that.
- **Fix:** It reports for as long as its snapshot takes, since no write waits for that.
- **Test:** `tests/standby/test_doubt.py`
