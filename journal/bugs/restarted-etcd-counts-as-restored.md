# After a rolling restart, etcd counted as restored for ever

Status: fixed

- **Found by:** an independent test of takeovers, with three members of etcd
- **Showed as:** The members were restarted one at a time, and writes went on. When the leader and the
  workers were lost later, two standbys under a new name waited for `slackwater lead`.
- **Cause:** A scheduler read [the members' starts](../who-may-lead.md#an-etcd-that-has-kept-running) only as it began, or after 7 s with no
  answer from etcd.
- **Fix:** The leader and its standbys read them every 2 s. The leader notes a change once it has renewed
  its lease since, and a standby once it has heard from the leader since.
- **Cost:** Each scheduler fetches each member's `/metrics` that often.
- **Test:** `tests/standby/test_restarted_etcd.py`
