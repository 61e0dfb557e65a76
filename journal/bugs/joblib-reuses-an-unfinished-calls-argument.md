# A joblib call gets an argument's old contents while an earlier call is unfinished

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A loop took the first result of a `Parallel` generator, changed an array of over 1 MiB, and called again. The new call computed on the old array. The last release does the same.
- **Cause:** The table of arguments that have been sent was emptied only as a call ended.
- **Fix:** It is emptied as a call starts, too.
- **Cost:** Calls that overlap may each send a large argument.
- **Test:** `tests/client/test_joblib_calls.py::test_a_call_gets_an_arguments_new_contents_while_an_earlier_one_is_unfinished`
