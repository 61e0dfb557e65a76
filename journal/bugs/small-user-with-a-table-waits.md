# A small user with its own table waits behind large ones

Status: open

- **Found by:** simulating one small user among 2 to 20 large ones, each with a hot table
- **Showed as:** Six users keep 12 workers busy with tasks of 2 s. A seventh has 60 tasks of 10 ms on
  a table of 24 MiB. They take 11 s, where a seventh of the cluster would run them in 0.4 s.
- **Cause:** Not found. A running task is never interrupted, but that explains only 2 s. It is not
  settling alone: without that they take 9 s.
- **Fix:** None yet.
- **Cost:** none
- **Test:** `tests/scenarios/test_small_users.py::test_a_small_user_with_its_own_table_gets_its_share`
