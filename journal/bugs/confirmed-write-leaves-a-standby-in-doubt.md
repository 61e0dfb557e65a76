# A restart doubted a standby that a confirmed write had left behind

Status: fixed

- **Found by:** a full run of the tests on crowded cores
- **Showed as:** A standby was paused, a write was confirmed without it, and the leader and etcd were
  killed at once. With no worker, the schedulers then waited for an operator.
- **Cause:** The standby had been sent that write, so the leader's folder named it as a rival until the
  next one. A rival that lacks a confirmed write [is doubted](unmarked-old-folder-hides-a-later-standby.md).
- **Fix:** That write is confirmed together with the next, when the folder no longer names the standby.
- **Cost:** One more write, at the end of the pause that a lost standby causes.
- **Test:** `tests/standby/test_doubt.py::test_a_standby_that_was_paused_while_etcd_was_restored_calls_the_roll`,
  which now reads the leader's rivals
