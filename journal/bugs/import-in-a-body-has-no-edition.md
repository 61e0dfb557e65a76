# A job whose function imports a module in its body mixes two versions

Status: fixed

- **Found by:** an independent test of [what a job has imported](../what-a-job-has-imported.md)
- **Showed as:** Two modules were edited during a job, whose two workers each imported one. It gave `(1, 22)`, with no error. So did one module, if the scheduler had restarted.
- **Cause:** The client had stopped reading `import` statements, so the job had no edition. Reports compare one module at a time, and only in the scheduler's memory.
- **Fix:** The search is back, in `client/imports.py`. It only adds files to the edition, and reports cover what it misses.
- **Test:** `tests/recall/test_bystanders.py::test_a_function_that_imports_in_its_body_runs_two_edited_files_as_they_were`
