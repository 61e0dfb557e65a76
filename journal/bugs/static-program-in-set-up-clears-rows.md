# A static program in a resumed script's set-up cleared its tasks' rows

Status: fixed

- **Found by:** an independent test of restarted scripts
- **Showed as:** `client.run` started a static program that emptied a file, to which tasks then appended. The next run emptied it again, took the tasks over, and exited with 0.
- **Cause:** The gate told only a script's driver of such a program, and not the set-up that stands in for it.
- **Fix:** It is not started, and the run can't resume. The first try waited for the set-up's answer, and hung in `os.posix_spawn`, which holds Python's lock.
- **Test:** `tests/recall/test_late_clearings.py::test_a_static_program_of_its_set_up_is_held_back`
