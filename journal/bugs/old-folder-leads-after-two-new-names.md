# A snapshot from before a cluster's last new name leads under the next one

Status: open

- **Found by:** an independent test of the fix for [a lone old folder](lone-old-folder-leads-under-a-new-name.md)
- **Showed as:** A disk was snapshotted while its scheduler was alone. The cluster took a new name, a standby
  joined, and a write was confirmed. The disk was rolled back, and both were started under a third name, the old
  one first. It led at once and gave the old value, though etcd was intact. The standby that had the write exited.
  The file `restored` makes no difference. If a worker has kept running it still leads, but reading the value raises.
- **Cause:** `election._is_outlived` exempts a former name whose mark is `GIVEN_UP`, though that shows that the
  cluster went on. Nothing under that name says which name came next, so the standby is not among its members.
- **Fix:** None yet. Such a folder could wait for `slackwater lead`, or `give_up` could record the next name.
  Meanwhile, start the fullest folder first.
- **Test:** `tests/standby/test_renamed_twice.py`
