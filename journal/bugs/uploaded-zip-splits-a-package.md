# An uploaded zip splits the parts of a package that set-up imported

Status: fixed

- **Found by:** an independent test of the operator's tools
- **Showed as:** A library kept the old `shop.settings` while tasks changed a new one, and gave 10 for 30. A part of a part raised `AttributeError`. The last release was right.
- **Cause:** Only the top-level module is reloaded in place. Its parts are imported as new objects, and theirs not at all.
- **Fix:** Each imported part runs in the module object that it had, at any depth.
- **Cost:** none
- **Test:** `tests/cluster/test_import_path.py::test_an_uploaded_zip_leaves_one_copy_of_a_part_that_set_up_imported`
