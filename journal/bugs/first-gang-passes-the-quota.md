# A first gang passes a quota by many results

Status: open

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** Under a quota of 15 MiB, four ranks of 10 MiB start, and 40 MiB are kept.
- **Cause:** Ranks are sent at once, and only an earlier gang of that function tells their sizes. A restart of the scheduler forgets that one.
- **Fix:** None yet. Guessing from unrelated results would refuse any training on kept data. Next: hold back a gang's results until all its ranks have ended, and fail it with `ClusterFull` if together they pass the quota. That discards finished work which can't run twice.
- **Cost:** none
- **Test:** `tests/core/test_capacity.py::test_a_first_gang_passes_a_quota_by_one_result_at_most`
