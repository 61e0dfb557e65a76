# `submit --id` returned the old job although its package had changed

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The first job's output, and status 0.
- **Cause:** The id's digest left out what is shipped.
- **Fix:** It covers the packages and the working folder.
- **Cost:** They are read once more. A repeat is refused if any file there has changed, or if an earlier release submitted it with packages.
- **Test:** `tests/cli/test_submit.py::test_an_id_is_refused_once_a_package_has_changed`
