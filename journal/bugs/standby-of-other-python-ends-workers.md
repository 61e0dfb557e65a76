# A standby on another Python was in step, and ended every worker when it took over

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** The workers exited, and wrote nothing to disk.
- **Cause:** A standby's Python was never compared.
- **Fix:** The leader refuses it, naming both. A worker that is refused writes its results out
  first.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_a_standby_on_another_python_is_refused`
