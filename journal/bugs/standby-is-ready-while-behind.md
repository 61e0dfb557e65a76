# A standby that was behind still answered `/ready`

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With a full disk it was ready for 27 s after the leader had gone on, so a drain
  could leave no leader.
- **Cause:** Ready meant that it had once had a copy.
- **Fix:** It is ready only while its disk works and has etcd's latest mark.
- **Test:** `tests/standby/test_doubt.py`
