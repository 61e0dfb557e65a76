# A result whose `__del__` deletes files through other code loses them too early

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A result's `__del__` calls a function outside its class, which deletes a folder. Later tasks find the folder gone.
- **Cause:** Results are pickled and dropped. One was kept only if the code of its finaliser, or of a method that it names, mentioned a deletion.
- **Fix:** No code is read. Every `__del__` and `weakref.finalize` in a result is rehearsed in a fork (task/rehearsal.py), and the result stays only if one would change something outside the process: remove a file, even from native code, start a program, send a signal or connect. Reading, printing, logging and raising don't count, so XGBoost's and LightGBM's models move as before.
- **Cost:** One fork for each result that has a finaliser. One that waits for another thread holds its task for 10 s, and its result then stays.
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_a_folder_that_its_finaliser_deletes_indirectly`
