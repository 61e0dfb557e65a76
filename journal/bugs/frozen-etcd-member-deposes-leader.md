# One frozen member of etcd deposes the leader

Status: fixed

- **Found by:** an independent test of the core under faults
- **Showed as:** The leader of three etcd members (3.4.23) is frozen for 7 s. Acknowledgements pause
  for over 4 s, and the scheduler says that it can't record. In 2 of 3 runs of seven freezes it also
  stepped down: "its lease ran out". Nothing was lost.
- **Cause:** `Leading` took a lease's end as final, though a thawed member probably revokes live ones. And a mark gave each member 1 s in turn, and the frozen one two turns running.
- **Fix:** A leader whose lease has gone takes another, in one transaction, if nobody leads and the mark is still its own. A standby that still hears it waits 2 s. A mark that gets no answer goes to all members at once. In 14 freezes the longest pause was then 2.4 s, and nobody was deposed.
- **Cost:** A takeover from a leader that is cut off from etcd, but not from its standby, is 2 s later.
- **Test:** `tests/standby/test_revoked_lease.py`, which revokes the lease directly
