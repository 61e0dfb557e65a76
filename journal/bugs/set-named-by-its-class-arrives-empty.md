# A set that its members' class names arrives empty

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A script has a frozen dataclass, named tuple or enum whose method names a global set
  of its instances. As an argument, a scattered value or a result, that set is empty, with no error.
- **Cause:** The class is pickled by value, inside the set's own list of members. So loading met the
  set while that list was still empty, and kept what it built then.
- **Fix:** When the set is met again with more members, it is built again and takes the new contents
  in place, frozen or not (`set_tables.swap`).
- **Cost:** None.
- **Test:** `tests/serialization/test_sets.py::test_a_set_that_its_members_class_names_is_whole`,
  `tests/serialization/test_stored_objects.py::test_a_set_that_its_members_method_names_arrives_whole`
