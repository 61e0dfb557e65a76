# A dict silently misses a frozenset key, if the class of the key's members names the dict

Status: fixed

- **Found by:** an independent test of the fixes to stored values
- **Showed as:** a script's `Enum` has a method that looks in a dict, or a set, of frozensets of its
  members. `map` or `scatter` over those keys gave tasks in which the lookup missed the task's own
  key: 10 of 20 answers were wrong. Version 0.3 answers rightly.
- **Cause:** a frozenset whose table is stored is met again, through its members' class, while its
  list of members is still empty. `sets.Unpickler.persistent_load` makes it empty, the dict files it
  under that hash, and it is filled afterwards.
- **Fix:** Only sets whose members can't refer back to them are stored with their tables. Others are
  left to pickle.
- **Cost:** Those [may change their order](set-of-instances-changes-order.md).
- **Test:** `tests/serialization/test_stored_objects.py::test_a_method_finds_the_key_that_its_task_was_given`
