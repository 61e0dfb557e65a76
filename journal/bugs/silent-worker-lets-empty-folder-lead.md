# One silent worker lets an empty folder found the cluster ahead of a restored one

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** three schedulers are restored from a backup, the restored one first, while one
  worker is frozen or its machine is down. An empty standby leads, clients find none of their
  datasets or variables, and the restored scheduler exits, since its folder is "not the cluster's".
  The same happens if etcd and a standby's folder are lost, and that standby starts last, as it should.
  Both were right before schedulers asked workers.
- **Cause:** on seeing an empty folder's answer, `Candidacy.obstacle` asks workers for up to
  `ASKING_SECONDS` (3 s) before it answers the roll call. The empty folder founds a cluster after
  `FOUNDING_SECONDS` (2 s), and believes only an answer that has heard its own call.
- **Fix:** Workers are asked in the background. The scheduler answers the roll call meanwhile, and
  only its own campaign waits.
- **Cost:** none
- **Test:** `tests/standby/test_founding.py`
