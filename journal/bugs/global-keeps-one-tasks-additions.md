# A script's global keeps only one task's additions

Status: open

- **Found by:** an independent review of the promises
- **Showed as:** Four tasks appended to a global list, and the script's list ended with two rows of
  eight.
- **Cause:** The latest task's copy replaced the others.
- **Fix:** A list's version says what each task has appended, and copies are joined in the order of
  submission (`serialization/appends.py`). Still open for a number, a set, and a list that the
  class's methods also read: `n = 3` and `n += 2` leave the same behind, and code that reads a list
  may fill it once in every task. Next, make such a global raise when it is read, as a class's tally
  does.
- **Cost:** Two more numbers in a version for each task that has appended.
- **Test:** `tests/serialization/test_script_classes.py`, "a global list gets what each task has
  appended" and `test_an_open_bug`
