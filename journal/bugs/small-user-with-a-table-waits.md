# A small user with its own table waited behind large ones

Status: fixed

- **Found by:** simulating one small user among 2 to 20 large ones, each with a hot table
- **Showed as:** Six users kept 12 workers busy with tasks of 2 s. A seventh had 60 tasks of 10 ms on
  a table of 24 MiB. They took 11 s, where a seventh of the cluster would run them in 0.4 s.
- **Cause:** Shares counted the tasks in windows, whatever their length, and short tasks were queued behind long ones.
- **Fix:** Users whose tasks differ in length share slots, not windows: [fair slots](../fair-slots.md).
- **Cost:** That entry has it.
- **Test:** `tests/scenarios/test_small_users.py::test_a_small_user_with_its_own_table_gets_its_share`
