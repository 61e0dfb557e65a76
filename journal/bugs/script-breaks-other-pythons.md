# Another Python that a submitted script starts imports the worker's libraries

Status: fixed

- **Found by:** a script that ran the system's Python and another team's. It was in no release.
- **Showed as:** Both failed at an import. One of the same version would have used the worker's packages
  in place of its own.
- **Cause:** The script's `PYTHONPATH` was all of a task's `sys.path`, with the standard library.
- **Fix:** It leaves out what the worker's Python finds by itself.
- **Cost:** One more start of Python for each script.
- **Test:** `tests/cli/test_submit.py::test_another_python_that_a_script_starts_keeps_its_own_packages`
