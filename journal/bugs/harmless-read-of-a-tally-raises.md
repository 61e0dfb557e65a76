# Code that needs no total can't read a class's tally

Status: open

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** A method reads a count for a log line, a set of warnings given, or a memo list, which tasks have added to side by side. It raises "is incomplete". Version 0.4 gave the right results.
- **Cause:** Such a read looks like that of a total, which [would be wrong](class-tally-keeps-one-task.md).
- **Fix:** None found. A test of membership may as well be dropping duplicates. Read it in the method that adds to it, or keep it in the instance.
- **Cost:** none
- **Test:** `tests/serialization/test_script_classes.py::test_a_tally_can_be_read_by_code_that_needs_no_total`
