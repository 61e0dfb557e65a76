# After a restore, `retry` lifts too few fences, and the wrong ones

Status: fixed

- **Found by:** an independent test of the fixes to restores
- **Showed as:** A restored job whose 60 tasks each replace a file needed 56 calls of `retry`. And
  a retry of an unrelated error ran its task with no fence. Neither was released.
- **Cause:** A retry took back the mark of each task that had itself failed, for whatever reason,
  and of no other.
- **Fix:** `Restored.unfencing` lifts the fence from all that the retried futures lack, and only if
  it has stopped one of those.
- **Cost:** One more walk of the unfinished graph at a retry, while any task has such a mark.
- **Test:** `tests/core/test_restored.py::test_one_retry_lifts_the_fence_from_the_whole_graph_but_only_if_the_fence_stopped_it`
