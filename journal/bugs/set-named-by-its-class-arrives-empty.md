# A set arrives empty if a method of its members names it

Status: open

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** A script has a global set of frozen dataclasses, and the class has a method that
  names the set. As an argument, a scattered value or a result, the set has no members. 0.3 was right.
- **Cause:** A set with its own table is a persistent id that holds a list of its members. Their
  class goes by value and refers to the set again, so the inner id is loaded while the list is empty.
  The outer id is then given the same empty set (`serialization/sets.py`).
- **Fix:** not tried yet
- **Cost:** none
- **Test:** `tests/found/test_set_named_by_its_class_arrives_empty.py::test_a_set_that_its_members_method_names_arrives_whole`
