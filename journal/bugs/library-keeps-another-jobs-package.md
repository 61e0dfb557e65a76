# An installed library keeps another job's version of a shipped package

Status: fixed

- **Found by:** two jobs with their own `pricing`, which an installed library imports.
- **Showed as:** Some of the second job's tasks used the first's version, with no error. A shipped fix
  for an installed module was ignored in the same way. In 0.4 the first happens with `upload_file`.
- **Cause:** A process swaps uploaded modules between tasks, but not the installed ones that refer to
  them.
- **Fix:** Tasks with different packages have different processes, as those with different variables do.
  For a small uploaded file, a process ends rather than swap one that a library's source imports.
- **Cost:** A process for each set of packages.
- **Test:**
  `tests/cluster/test_kits.py::test_an_installed_library_sees_each_jobs_own_version_of_a_package`, and
  the one after it
