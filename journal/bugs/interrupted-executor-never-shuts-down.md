# After Ctrl-C, an executor could wait for ever

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** About one press in 25 during `map` hung the `with` block.
- **Cause:** A call counted as unfinished before anything watched for its end.
- **Fix:** It is counted last.
- **Test:** `tests/client/test_slips.py::test_an_executor_shuts_down_after_ctrl_c_in_a_submission`
