# The history can call a job finished though its client was told of an error

Status: fixed

- **Found by:** the simulator, `--teams --seed 12`, with each script's adoption put off by a second. Release 0.5 does the same.
- **Showed as:** A client was told that a task had failed, and its job's record said `finished`.
- **Cause:** The simulator's check was wrong. The task was a script's, whose process was killed before the script had begun or been adopted. Once it was adopted, the scheduler retried it, as it should, and it finished. `slackwater submit` ignores that error too.
- **Fix:** The check no longer takes an error of an adopted task to be its outcome. The script's own outcome is still checked.
- **Test:** `tests/sim/test_teams.py::test_a_scripts_task_that_fails_before_its_adoption_is_run_again`
