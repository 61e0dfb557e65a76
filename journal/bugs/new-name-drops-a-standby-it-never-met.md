# Under a new name, a stale standby leads past one that joined after it stopped

Status: fixed

- **Found by:** an independent test of the fixes to state folders and standbys
- **Showed as:** standby b stops, standby c joins, more work is acknowledged, and the leader is lost
  for good. The rest are started under a new `cluster_name`, "in any order". If b is first, it leads
  without the later work, and c is turned away with it. A worker that knows of c was running all along.
- **Cause:** b's folder lists only the leader, so one absent scheduler is within `give_up`.
  `Candidacy.obstacle` asks workers only when an empty folder has answered.
- **Fix:** Workers are asked under a new name too. With no worker left running nothing knows of that
  standby, as in [the empty folder's case](empty-folder-hides-later-standby.md).
- **Cost:** Up to 3 s before a scheduler leads under a new name, if a worker is silent.
- **Test:** `tests/standby/test_founding.py::test_the_rest_are_started_under_a_new_name_in_any_order`
