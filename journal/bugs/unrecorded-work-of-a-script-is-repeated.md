# A restarted script repeats a `once` task that its record had no room for

Status: fixed

- **Found by:** an independent test of scripts with `--restarts`
- **Showed as:** A user was past a quarter of the state quota. Their script's `once` task ran again after a restart, with no notice. Tasks that a script's child process submitted did the same.
- **Cause:** Such tasks are not kept for the next run, and nothing said that the record was incomplete.
- **Fix:** Work that is not on record makes the next run start over. The name of a `once` task among it is stored, which bars that.
- **Test:** `tests/recall/test_restarts.py::test_so_does_work_that_another_process_of_its_has_submitted`, `tests/recall/test_records.py::test_a_once_task_that_the_record_has_no_room_for_bars_the_next_run`
