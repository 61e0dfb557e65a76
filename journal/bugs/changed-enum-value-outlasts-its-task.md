# A change to the value of an Enum's member outlasts its task

Status: fixed

- **Found by:** the fix of a related bug
- **Showed as:** A task appends to the list that is a member's value, and the Enum is from `__main__`. Unless the input is hot and its process can be replaced, later tasks there fail to load the member.
- **Cause:** A process makes a class that comes by value only once.
- **Fix:** Each load of the class puts back members' lists, dicts and sets that differ from those that it brings.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_the_value_of_an_enum_in_a_small_input_reaches_no_later_task`
