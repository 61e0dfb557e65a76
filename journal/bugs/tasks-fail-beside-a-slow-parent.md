# Tasks with side effects fail for memory beside a parent that waits over 30 s

Status: fixed

- **Found by:** an independent test of [the fix of a hang](nested-tasks-with-effects-hang.md)
- **Showed as:** A parent held 330 MiB of 512 while its child ran for 50 s on another worker. Of three other tasks that had written a line and needed 150 MiB, one or more raised `ClusterFull` after 34 s. Before that fix they waited, and finished.
- **Cause:** A worker can't tell whether a waiting parent needs the tasks that lack memory, so after 33 s it assumes so.
- **Fix:** The parent is [paged](../paging.md) instead, which frees its memory whoever it waits for.
- **Cost:** The others first wait for up to 33 s.
- **Test:** `tests/core/test_seceding.py::test_other_tasks_with_effects_outwait_a_parent_whose_children_are_elsewhere`
