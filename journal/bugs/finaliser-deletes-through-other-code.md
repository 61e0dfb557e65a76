# A result whose `__del__` deletes files through other code loses them too early

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A result's `__del__` calls a function outside its class, which deletes a folder. Later tasks find the folder gone.
- **Cause:** Results are pickled and dropped. One is kept only if its finaliser, or a method that it names, is seen to delete files.
- **Fix:** The result is [dropped under an audit hook](../live-objects.md#finalisers), which stops any Python code before a removal. A removal by native code fails the task, if the object holds the path. Rehearsing every finaliser in a fork had been built and undone.
- **Cost:** `id` takes 0.1 µs longer in a process that has made a result with a finaliser.
- **Test:** `tests/cluster/test_isolation.py::test_a_result_keeps_a_folder_that_its_finaliser_deletes_indirectly` and `tests/cluster/test_finalisers.py::test_one_keeps_its_file_however_it_would_remove_it`
