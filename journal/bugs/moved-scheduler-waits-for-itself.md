# A scheduler that comes back at another address waits for its former self

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** every scheduler stops. The last leader starts on its folder at another address, and
  its standby on an empty folder. No one leads: the log waits for the leader's own former address,
  which "a worker names". It led before schedulers asked workers.
- **Cause:** workers name schedulers by address alone, and `Candidacy._named_by_workers` leaves out
  only the present address. `Peer.is_same` can't match the rest by folder.
- **Fix:** A folder notes its own address beside its rivals, and a worker's word of that address is
  passed over.
- **Cost:** none
- **Test:** `tests/standby/test_founding.py::test_the_last_leader_and_an_empty_standby_go_on`
