# Work that a leader's folder acknowledged without etcd was overwritten

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** Its standby was later started first, led, and replaced that folder without a word.
- **Cause:** Writes without etcd did not move the folder's head.
- **Fix:** Such a start begins a term of its own, so the standby gives way to it. A folder that has
  rivals runs alone only under a new `cluster_name`, since it may itself be behind.
- **Cost:** Plain `up` refuses a folder of `up --standbys` until it is given a new name.
- **Test:**
  `tests/standby/test_order_of_starting.py::test_one_of_several_folders_runs_alone_only_when_told_to_and_its_work_is_kept`
