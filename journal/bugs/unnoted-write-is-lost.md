# The last acknowledged write could be lost if etcd and the leader's disk both went back

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** A standby notes a mark only after the write is acknowledged, so it could follow one
  that lacked the write.
- **Cause:** Only noted marks were compared.
- **Fix:** In the roll call a folder gives way to any that has all of its writes and more, noted or
  not.
- **Cost:** none
- **Test:**
  `tests/core/test_roll_call.py::test_a_write_that_is_not_yet_noted_as_acknowledged_decides_who_leads`
