# An actor's finished call could raise `DataLost`

Status: fixed

- **Found by:** reading a change that saved a write for each call
- **Showed as:** A call that was done raised when its value was read, if the scheduler had died within 0.1 s and the worker was lost too.
- **Cause:** Its client was told before its end was on record.
- **Fix:** It waits for that write, as every task does.
- **Test:** `tests/core/test_on_record.py::test_an_actors_call_is_not_told_before_its_end_is_on_record_and_runs_once`
