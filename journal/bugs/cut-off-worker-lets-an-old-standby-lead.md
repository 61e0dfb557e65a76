# Under a new name, an old standby leads on the word of a worker that was cut off

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The standby b stopped, and the only worker was cut off for 11 s. Meanwhile c joined, a variable was set, and the leader was lost for good. Started first under a new name, b led at once with the variable's old value, and c exited.
- **Cause:** Any worker that has ever heard of b is a witness, however long ago it last heard from a leader. The former name's record in etcd was ahead of b, but that is only used to vouch.
- **Fix:** Schedulers enrol in etcd before they lead or follow. A folder that lacks the former name's mark waits for all of them, or for an operator.
- **Test:** `tests/standby/test_old_witness.py::test_an_old_standby_does_not_lead_on_the_word_of_a_worker_that_was_away`
