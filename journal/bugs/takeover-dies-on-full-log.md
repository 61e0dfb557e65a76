# A standby that could not print died as it took over

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** With its output on a full disk, it won the election and exited.
- **Cause:** The line with its address is printed only on leading, and the error ended it.
- **Fix:** A failure to print that line is ignored.
- **Cost:** none
- **Test:** `tests/standby/test_handing_over.py::test_a_standby_takes_over_though_it_cannot_print`
