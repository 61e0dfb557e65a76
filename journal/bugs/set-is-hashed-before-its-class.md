# A set that its members' class names may not find its members

Status: open

- **Found by:** a test of the fix for sets that arrived empty
- **Showed as:** A script's frozen dataclass has a method that names a global frozen set of its
  instances. Once loaded the set has every member, but `in` finds none. Plain cloudpickle does the
  same, and also for a mutable set if it meets the class first.
- **Cause:** cloudpickle loads a class's methods, and their globals, before it gives the class its
  `__hash__`. So the members are hashed by address.
- **Fix:** Not tried yet. A set that is stored with its table, and is met before its class, is right.
  Storing every such set as a persistent id, and building it again when loading ends, would cover
  the rest.
- **Cost:** None.
- **Test:** `tests/serialization/test_sets.py::test_such_a_frozen_set_finds_its_members_when_it_is_left_to_pickle`
