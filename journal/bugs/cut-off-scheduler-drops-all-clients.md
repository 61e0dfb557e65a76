# A scheduler that lost its network ended every session

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** After about 92 s without a network, all clients got `SessionLost`, and their work
  was freed.
- **Cause:** Clients' absence was counted whether or not anyone was heard.
- **Fix:** It counts only while some worker or client is heard.
- **Cost:** On a cluster with no worker and no other client, a dead client's work stays until one
  connects.
- **Test:** `tests/core/test_silence.py::test_a_scheduler_that_hears_nobody_ends_no_session`
