# An edit of one upload changes an unpicklable result of another

Status: fixed

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** After a data file was uploaded again, a result that stays in its process found its module's globals empty, and was no instance of its class.
- **Cause:** That process can't be replaced, so each uploaded module that tasks had imported ran again in place, as it might have read the file.
- **Fix:** Only a module that may hold something of the replaced file is imported anew: one that opened it, or whose source names it or another such module. The module of a kept result's class is spared if it opened the file only after its import. A module that read the file on import counts as edited, so its old instances keep their old class.
- **Cost:** An audit hook in processes that have uploaded data. Beside such a result, a module stays old if native code read the file for it under a computed name, as on one machine.
- **Test:** `tests/cluster/test_import_path.py::test_an_unpicklable_result_is_unchanged_by_an_edit_of_another_upload`, `::test_an_unpicklable_result_imports_the_module_that_it_has_filled`, `::test_new_data_reaches_what_was_made_from_it_beside_an_unpicklable_result`
