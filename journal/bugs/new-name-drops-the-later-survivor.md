# Giving up one scheduler of three lets a stale one lead past the other

Status: open

- **Found by:** an independent test of the operator's tools
- **Showed as:** One of three is gone for good, and the rest are started under a new `cluster_name`,
  as the documents say. If the one that had stopped earlier is started first, it leads and serves
  old values. The one with the acknowledged work keeps it, but can't join.
- **Cause:** A new name gives up all rivals, and not only the lost one (`Candidacy.obstacle`). The
  documents name no order.
- **Fix:** not tried yet
- **Cost:** none
- **Test:**
  `tests/found/test_new_name_drops_the_later_survivor.py::test_the_rest_are_started_under_a_new_name`
