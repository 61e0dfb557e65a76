# A change to the value of an Enum's member outlasts its task

Status: open

- **Found by:** the fix of a related bug
- **Showed as:** A task appends to the list that is a member's value, and the Enum is from `__main__`. Unless the input is hot and its process can be replaced, later tasks there fail to load the member.
- **Cause:** A process makes a class that comes by value only once.
- **Fix:** Making the class anew for each task would give two classes to objects that must compare as identical.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_the_value_of_an_enum_in_a_small_input_reaches_no_later_task`
