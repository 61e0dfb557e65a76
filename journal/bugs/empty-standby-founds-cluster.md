# An empty standby could found the cluster, ahead of the folder with the data

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** etcd was the last to start, and the scheduler with the data exited.
- **Cause:** The wait for etcd counted towards the head start of a folder with data.
- **Fix:** A vacancy is timed only while etcd answers.
- **Cost:** none
- **Test:** `tests/standby/test_founding.py::test_the_folder_with_data_founds_the_cluster`
