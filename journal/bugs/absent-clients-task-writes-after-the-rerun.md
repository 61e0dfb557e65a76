# A killed script's task began its write after the rerun had succeeded

Status: fixed

- **Found by:** reading the rule for later writes
- **Showed as:** A script was killed while its task had yet to call `to_parquet`. Its rerun
  succeeded. The task went on for the client's grace, and replaced the rerun's rows.
- **Cause:** The task was still wanted, and had no target for the rerun to wait for.
- **Fix:** A task's write waits while its client is away, if another has written there since that
  client was last heard. It goes on if the client returns, and is refused if the grace ends.
- **Test:**
  `tests/libraries/test_writes_inside_tasks.py::test_a_killed_scripts_task_begins_no_write_after_the_rerun`
