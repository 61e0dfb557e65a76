# One answer came from two versions of an edited module

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** After an edit and a reload on a `LocalCluster`, some rows had the old rate and the others the new one. `restart` left it so.
- **Cause:** Each task process imported the module from the disk when it first needed it, and processes come and go.
- **Fix:** [A task runs a module as it was at its submission](../one-version-of-a-module.md).
- **Test:** `tests/recall/test_versions.py::test_a_job_runs_the_version_that_was_there_as_it_was_submitted`, `::test_an_edit_does_not_reach_a_job_that_is_under_way` and `::test_an_equal_call_is_another_after_a_reload`
