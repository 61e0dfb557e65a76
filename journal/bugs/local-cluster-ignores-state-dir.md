# `LocalCluster` ignored a `state_dir` from the settings file or the environment

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** It used a temporary folder, and deleted the published data with it.
- **Cause:** It looked only at its arguments.
- **Fix:** The folder is temporary only if no source gives one.
- **Cost:** none
- **Test:**
  `tests/cluster/test_wrong_starts.py::test_a_local_cluster_takes_its_state_folder_from_any_source`
