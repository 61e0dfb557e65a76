# A task's flag makes the script skip its own set-up

Status: fixed

- **Found by:** ordinary scripts, run beside version 0.4
- **Showed as:** A method calls a function that sets up its process once. After an instance is fetched, that function does nothing in the script.
- **Cause:** The task's `READY = True` was made to the script's own global.
- **Fix:** [A flag stays with the copies of the methods](../script-classes.md#globals), as in 0.4.
- **Cost:** Those copies miss the script's reset of the flag, as in 0.4.
- **Since then:** [No change of a task's travels](../script-classes.md#one-way-only), which replaces this rule.
- **Test:** `tests/serialization/test_class_changes.py`
