# The cache missed edits to a namespace package, and a package that was installed again

Status: fixed

- **Found by:** an independent test of the clients
- **Showed as:** Both gave the old answer, even after the worker had restarted.
- **Cause:** A folder with no `__init__.py` counted only if the client had imported it, and an installed package only by its version's number.
- **Fix:** A folder counts if it has code, and a package by the hashes in its `RECORD`. A task that imports a module of the user's that its name lacks, or has another version of one, is not kept.
- **Test:** `tests/recall/test_names.py::test_a_folder_of_code_and_a_package_that_is_installed_again_count`
