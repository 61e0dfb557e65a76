# A pure call gave its old result after an edit was uploaded

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** While a future of `submit(f)` was held, `upload_file` of a changed module and a
  second `submit(f)` gave the first result, or the first `ImportError`.
- **Cause:** A call's key was made from its function's name and its arguments alone.
- **Fix:** The contents of the files that the client has uploaded go into the key.
- **Cost:** Calls from before and after an upload are not shared, even if they import nothing.
- **Test:** `tests/client/test_futures.py::test_a_pure_call_runs_again_after_an_edit_is_uploaded`
