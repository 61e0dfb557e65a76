# To read a global frame raises `ClassChanged`

Status: fixed

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** A method merged with a global frame that had an `Int64` or `boolean` column, and its task failed. So did a
  read of a global groupby, dtype or holiday calendar, and a division by a `decimal.Context`. Version 0.4 was right.
- **Cause:** pandas pickles `_cache`, which holds its cached properties, and a context pickles its flags.
- **Fix:** A task's digest leaves them out.
- **Cost:** none
- **Test:** `tests/serialization/test_class_changes.py`, "to read a library's object does not change it"
