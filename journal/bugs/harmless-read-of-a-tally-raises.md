# Code that needs no total can't read a class's tally

Status: stated limit

- **Found by:** a comparison of scripts with version 0.4
- **Showed as:** A method reads a count for a log line, a set of warnings given, or a memo list, which tasks have added to side by side. It raises "is incomplete". Version 0.4 gave the right results.
- **Cause:** Such a read looks like that of a total, which [would be wrong](class-tally-keeps-one-task.md).
- **Fix:** None can be right. `if x not in seen: seen.add(x)` is the same code and data whether it spares a warning or drops duplicates, and in the second case a short set gives a wrong answer. The error names the cause and the ways out: read it in the method that adds to it, or keep it in the instance.
- **Cost:** none
- **Since then:** [No change of a task's travels](../script-classes.md#one-way-only), which replaces this rule.
- **Test:** `tests/serialization/test_class_changes.py`
