# A first gang passes a quota by many results

Status: stated limit

- **Found by:** a review of the limits that earlier fixes left
- **Showed as:** Under a quota of 15 MiB, four ranks of 10 MiB start, and 40 MiB are kept.
- **Cause:** Ranks are sent at once, and only an earlier gang of that function tells their sizes.
- **Fix:** None that is better than the bug. Until its ranks end, a gang that returns 10 MiB from each looks the same as one that returns a single model, and they must all start at once. So a scheduler can only refuse both, which bars any first training under a quota, or discard finished results that can't be made again, though a quota never takes a result away. The last release's manual allows the excess: "by the tasks already sent if they turn out larger". Four plain first tasks on four slots keep the same 40 MiB, so a gang is no special case. In both, nothing more of that user's that would add to it starts until there is room.
- **Cost:** none
- **Independent review:** Confirmed. Sizes exist only once the ranks have run, and they must run together. No answer is wrong and no cap is passed. [The rules](../full-cluster.md#quotas) state it.
- **Test:** `tests/core/test_capacity.py::test_after_a_first_gang_has_passed_a_quota_nothing_adds_to_it`
