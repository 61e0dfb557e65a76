# Tasks missed what a plugin had set in a module that was uploaded after a folder

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** A plugin set a module's global to 5, and tasks read its default of 0, with no error.
- **Cause:** A small upload that follows a package is shipped as a package too, to come first on the import path. Set-up had one copy and tasks the other, so the module was taken for edited and run again.
- **Fix:** A module whose file has the same bytes is left alone.
- **Cost:** A new process compares the two files once.
- **Test:** `tests/cluster/test_import_path.py::test_set_up_reaches_a_module_that_was_uploaded_after_a_folder`
