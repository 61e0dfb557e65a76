# A cut-off worker fails a job that fits the cluster

Status: fixed

- **Found by:** an independent test of the main job on many nodes
- **Showed as:** `ClusterFull` after 15 s, while one of three workers was cut off for 35 s.
- **Cause:** Only the room of present workers counted.
- **Fix:** `full_timeout` does not run while a silent worker is expected back.
- **Cost:** A job that really does not fit fails up to `holder_timeout` later, after such a loss.
- **Test:** `tests/core/test_capacity.py`
