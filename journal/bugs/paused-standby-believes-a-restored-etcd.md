# A standby that was paused for 7 s believed a restored etcd

Status: fixed

- **Found by:** an independent test of takeovers
- **Showed as:** It led without a roll call, and gave an old value.
- **Cause:** It trusted etcd unless it had been blind for 10 s, but a leader leaves it behind in 3.5
  s. Any message renewed that trust, however old.
- **Fix:** It skips the roll call only if a member of etcd has run without a break since the leader
  last echoed one of its messages.
- **Cost:** If the leader is lost just as all of etcd restarts, the standby waits for it.
- **Test:** `tests/standby/test_doubt.py`
