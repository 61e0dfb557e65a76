# A user's quota fails the recomputation of her published results, for good

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A worker is killed, and a published result must be made again. If its owner is near
  her kept quota, it fails with `ClusterFull` for every reader, and still does once the quota is
  lifted. It takes either a quota that was lowered after publishing, or none of that: she keeps 81
  MB of 100, and the lost 1 MB result is made from a 30 MB input.
- **Cause:** `core/scheduler/tasks/kept_quota.py` admits a recomputation like new work, though kept
  results are promised never to be taken; the failure is then journalled like a task's own.
- **Fix:** No quota holds back a task that has been made before. It still waits if the workers have
  no room.
- **Cost:** A user may pass a quota while lost results are made again.
- **Test:** `tests/cluster/test_kept_for_users.py::test_a_lost_dataset_is_made_again_past_a_lowered_quota`
