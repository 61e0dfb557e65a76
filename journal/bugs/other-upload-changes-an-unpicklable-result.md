# An edit of one upload changes an unpicklable result of another

Status: open

- **Found by:** an independent test of the fixes to task processes
- **Showed as:** After a data file was uploaded again, a result that stays in its process found its module's globals empty, and was no instance of its class.
- **Cause:** That process can't be replaced, so each uploaded module that tasks had imported ran again in place, as it might have read the file.
- **Fix:** Tasks import a new copy of an unedited module, so the result keeps its globals. `isinstance` with the new copy's class is still false. A test of this fix found two more forms: an import inside a method gets the new copy, without what the result had put there, and a dataclass that a method returns is unequal to the new copy's. To mend these, note which files each import opens.
- **Cost:** none
- **Test:** `tests/cluster/test_import_path.py::test_an_unpicklable_result_is_unchanged_by_an_edit_of_another_upload`, `::test_an_unpicklable_result_imports_the_module_that_it_has_filled`
