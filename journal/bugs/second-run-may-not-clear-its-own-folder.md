# A second run could not remove its own earlier output

Status: fixed

- **Found by:** killing a worker while tasks cleared their own work folders, or wrote Zarr with
  `mode="w"`, and returned frames
- **Showed as:** `DataLost` in every run, where 0.4 recovered.
- **Cause:** Any later task with a small result fences a second run, and the fence spared every older
  file.
- **Fix:** The gate stamps the files that a run writes, by inode, time and size. The scheduler gives the
  stamps to the next run, which may remove those files. No two clocks are compared.
- **Still fails:** Once a marked task has followed it. It might then remove its own file, be killed at
  that task's, and leave the folder short.
- **Since:** [Replays](../replays.md) have replaced the rights that a second run had.
- **Test:** `tests/cluster/test_fenced_runs.py`
