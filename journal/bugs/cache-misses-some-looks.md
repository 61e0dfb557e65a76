# The cache misses failed imports, C libraries, archives and some web pages

Status: fixed

- **Found by:** an independent test of the cache
- **Showed as:** The old answer hit after an absent module was added, a library of `ctypes` was rebuilt, a zip file on the import path was replaced, or a page changed that httpx or a forked process had fetched.
- **Cause:** `task/coverage/looks.py` notes no search for a module that finds nothing, and no request of a fork. The gate does not see `dlopen`. `remote.py` has no hook for httpx, and `task/uploads/on_disk.py` none for `zipimport`.
- **Fix:** Each of these is now a look. All looks go to the gate's list, which forks share. A failed import counts unless the code that asks for it has its name, since the fingerprint then sees it come.
- **Test:** `tests/recall/test_old_answers.py::test_a_module_that_was_absent_counts`, `tests/recall/test_old_answers.py::test_a_library_that_ctypes_loads_counts`, `tests/recall/test_old_answers.py::test_an_archive_on_the_import_path_counts`, `tests/recall/test_old_answers.py::test_a_web_page_counts_however_it_is_fetched`
