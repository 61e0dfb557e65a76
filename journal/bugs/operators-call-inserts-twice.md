# An operator's `client.run` inserts its rows into SQLite twice

Status: fixed

- **Found by:** twelve kinds of effect, beside a user with set-up of their own. It was in no release.
- **Showed as:** Two rows for one call, and two datagrams for one.
- **Cause:** A call that seems to have had no effect is made again for such users. The gate sees a
  file's change as it is closed, and `with sqlite3.connect(...)` closes nothing. A datagram needs no
  `connect`.
- **Fix:** The process compares its open files before and after the call, and the gate counts `sendto`
  with an address. A call that only makes an empty folder is still repeated.
- **Cost:** A call is not repeated, with the usual warning, if another process writes meanwhile to a
  file that set-up left open.
- **Test:**
  `tests/cluster/test_users_set_up.py::test_an_operators_call_with_an_effect_or_a_table_is_made_only_once`
