# One frozen member of etcd deposes the leader

Status: open

- **Found by:** an independent test of the core under faults
- **Showed as:** The leader of three etcd members (3.4.23) is frozen for 7 s. Acknowledgements pause
  for over 4 s, and the scheduler says that it can't record. In 2 of 3 runs of seven freezes it also
  stepped down: "its lease ran out". Nothing was lost.
- **Cause:** Not traced. From reading: `Etcd._call` gives each member 1 s in turn, and a write that
  a follower passes to the frozen one is lost. The thawed member probably revokes leases that it
  takes for expired, and `Leading._renew` takes that as final.
- **Fix:** Not tried yet. Take a new lease in one transaction if nobody leads and the mark is still
  this term's. Warm standbys campaign at once, so they must first leave the leader time for that.
  For the pause, send a slow mark to the next member without waiting: marks can be repeated.
- **Test:** `tests/standby/test_revoked_lease.py`, which is expected to fail. It revokes the lease
  directly, and does not show the pause.
