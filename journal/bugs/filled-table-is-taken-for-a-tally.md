# A table that each task fills on first use can't be read

Status: fixed

- **Found by:** ordinary scripts, run beside version 0.4
- **Showed as:** A class loads its word list under `if not cls.words`. After a `map`, reading it raises "incomplete".
- **Cause:** Any addition that tasks made side by side counted as a tally.
- **Fix:** [Equal copies are whole](../script-classes.md#tallies) if they are sets, or are filled only while empty. A list that tasks grow to different lengths still raises.
- **Cost:** None measured.
- **Since then:** [No change of a task's travels](../script-classes.md#one-way-only), which replaces this rule.
- **Test:** `tests/serialization/test_class_changes.py`
