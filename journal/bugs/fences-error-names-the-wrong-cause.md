# The fence's error blamed a file when none was involved

Status: fixed

- **Found by:** an independent test of the fixes to restores and second runs' children
- **Showed as:** A second run that set a variable, published a dataset or submitted a `once` task was
  said to have been about to change a file or a table. A child that returned None was told to return
  less.
- **Cause:** The fence gained those rules, and its one message did not.
- **Fix:** The message lists them, and says that its advice is for a child's parent.
- **Cost:** None.
- **Test:** `tests/cluster/test_fenced_children.py`
