# A lost script's running task is stopped, and repeats its side effects

Status: fixed

- **Found by:** an independent test of restarted scripts and restarts for memory
- **Showed as:** A script was lost while its task ran for 20 s on a healthy worker. The task's row was appended twice, and its `once` child ran twice. The script exited with 0.
- **Cause:** `Heritage._hold` waits 10 s for any task that is not itself `once`, whatever it or its children have done. The next run then submits it again.
- **Fix:** A worker reports a running task's first effect. Such a task, and its elders, may finish. If one has to be stopped, the script fails. A race that let go of all the running tasks at once, while the lost run was still on record, is gone too.
- **Test:** `tests/recall/test_mixed_runs.py::test_a_once_child_of_a_task_that_outlasts_the_lost_run`, `tests/recall/test_records.py::test_one_that_has_had_an_effect_is_never_stopped_and_run_again`
