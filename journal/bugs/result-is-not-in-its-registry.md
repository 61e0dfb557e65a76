# A fetched instance does not find its objects in its class's registry

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** `result.unit is Unit.known["m"]` was false if the script had added to `Unit.known` since the
  submit. Two classes no longer shared a global if a task had changed what one of them names.
- **Cause:** The client [kept its registry](result-rewinds-its-class.md), though the result shared objects
  with the copy. The search for objects that methods share left out special methods, and took
  copies that had just been set for originals.
- **Fix:** In the client's dicts and lists, the result's objects take the places of originals that are alike
  (`serialization/registries.py`), and the other entries stay. The search covers all methods that were set.
  [Sets and dicts' keys are left](load-rewinds-class-elsewhere.md): nothing says which member is the original.
- **Cost:** The client walks a result whose class has a registry that has changed.
- **Test:** `tests/serialization/test_script_classes.py::test_a_scripts_class`, and `tests/serialization/test_stored_objects.py`
