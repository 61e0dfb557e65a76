# One user's plugin changes everyone's tasks

Status: fixed

- **Found by:** moving real work to release 0.4
- **Showed as:** Bob's tasks read Ann's bucket, even after she was revoked, and nothing listed her plugin.
- **Cause:** A worker had one base for all users.
- **Fix:** A user with a token has [a line of their own](../set-up-scopes.md#users), and `status` lists plugins.
- **Cost:** Two more processes for each user who has set-up in use, who shares no holder with other users.
- **Test:** `tests/cluster/test_users_set_up.py`
