# One user's leaving ends the copies that another asked for

Status: fixed

- **Found by:** an independent test of the fixes to users' rights and the operator's tools
- **Showed as:** bob holds ann's dataset and asks `replicate` for two copies. cy asks for three, and
  closes. Lost copies are no longer restored for bob, so workers killed one at a time lose a result
  that can't be made again (`ResultDiverged`). Version 0.3 kept it.
- **Cause:** `Cluster.guest_copies` has room for one guest of each result. A higher count replaces
  the earlier guest's, and a count that is no higher is not recorded (`Orders.replicate`).
- **Fix:** Each session's count is remembered, and the highest is kept up.
- **Cost:** None.
- **Test:**
  `tests/client/test_broken_links.py::test_copies_are_kept_up_for_the_guest_who_stays`
