# The old code ran after a reload of a module that had been uploaded in a zip file

Status: fixed

- **Found by:** an independent test of a notebook's daily work
- **Showed as:** Submitting did not raise if the module was first imported after its upload.
- **Cause:** An archive stood only for the files that had been imported already.
- **Fix:** It stands for every file on the import path that equals a member, and for any that does as it is imported.
- **Test:** `tests/recall/test_versions.py::test_submitting_raises_after_a_reload_of_a_module_that_was_zipped_before_its_import`
