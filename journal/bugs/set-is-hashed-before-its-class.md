# A set that its members' class names may not find its members

Status: fixed

- **Found by:** a test of the fix for sets that arrived empty
- **Showed as:** A script's frozen dataclass has a method that names a global frozen set of its
  instances. Once loaded the set has every member, but `in` finds none. Plain cloudpickle does the
  same, and also for a mutable set if it meets the class first.
- **Cause:** cloudpickle loads a class's methods, and their globals, before it gives the class its
  `__hash__`. So the members are hashed by address.
- **Fix:** The empty class has a `__hash__` that reports its use, and such a pickle is loaded a
  second time, when the class is whole (`serialization/classes.py`). That covers dicts, class
  attributes, published values and `run_on_scheduler` too. Instances that were built before their
  class had its `__setstate__`, or a named tuple its `__new__`, failed to load or had the wrong
  state, and are mended in the same way.
- **Cost:** Such a value is loaded twice in a process that has not met its class. Values that 0.3
  stored, and results of tasks that it had accepted, load as before.
- **Test:** `tests/serialization/test_sets.py::test_such_a_frozen_set_finds_its_members_when_it_is_left_to_pickle`,
  `tests/serialization/test_classes.py`
