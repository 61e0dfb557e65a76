# A backup that is restored beside its live cluster is displaced by its own empty standby

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** a backup is started under a new `cluster_name` on the same etcd, while the original
  still runs, and then an empty standby. The standby founds an empty cluster and serves it. The
  restored scheduler exits with status 2, and advises an empty folder. On 0.3 it led.
- **Cause:** `Candidacy.end_former_name` waits 6 s for the old name's lease before the campaign, and
  answers no roll call meanwhile. An empty folder founds a cluster after 2 s.
- **Fix:** The former name is tried once a beat, between answers to the roll call.
- **Cost:** none
- **Test:** `tests/standby/test_founding.py::test_a_restored_folder_that_starts_first_leads`
