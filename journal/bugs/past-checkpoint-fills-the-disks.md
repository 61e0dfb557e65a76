# A past checkpoint's copies failed a job that would have fitted

Status: fixed

- **Found by:** persisting 640 MiB of costly parts in the simulator, and then filling the cluster to 95%
- **Showed as:** 4 of 250 tasks failed for want of room after 19 s. With no checkpoints all ended in 3.3 s. It was in no release.
- **Cause:** A held result kept its second copy when its checkpoint was over. Workers with full disks gave up only some: 26 of 80 stayed.
- **Fix:** `safeguard` drops the copies that it made for a past checkpoint once the cluster is half full, or their disk is full. The job takes 3.3 s again.
- **Cost:** One read for each, to vouch for the copy that stays.
- **Test:** `tests/scenarios/test_checkpoints.py::test_a_past_checkpoints_copies_leave_room_for_a_job_that_would_fit_without_them`
