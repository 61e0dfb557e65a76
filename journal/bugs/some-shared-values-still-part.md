# Some values that share memory or objects still part

Status: open

- **Found by:** the author of the fixes to arguments and stored values, and an independent test of them
- **Showed as:** A write to one misses the other, or last digits differ, for:
  - views with gaps whose array is not in the value, and an array and its view as two arguments;
  - a persisted transpose, multiplied by its matrix;
  - an object in two arguments, if one holds a future, or if one is a keyword of `map_blocks`;
  - a view beside a view of bytes that starts at an odd address, which is loaded unaligned;
  - a class's attribute and the script's other name for it, once a fetched partial, error, bound
    method, function, masked array or record array has held it, or once a member of a set in it has
    been fetched. The script's own members are then no longer in that set.

  A class's constant in a raised error is a copy. A rechunk of masked blocks under a `meta` that is
  not masked keeps other empty masks than Dask's.
  A bag's items that are generators over their partition's variables stay in their process, so a
  task that needs those of two workers raises `LimitExceeded`.
- **Cause:** They are pickled apart, or share no buffer without gaps. A shared buffer starts at its
  first view. A copy in a partial can't be replaced, so the class takes the copy.
- **Fix:** None yet. `graph/tangles.py` could compare arrays' bounds and count past a future, and
  `serialization/overlaps.py` could pad a buffer's start.
- **Cost:** none
- **Test:** `tests/graph/test_parted_values.py`, and `test_an_open_bug` in
  `tests/serialization/test_script_classes.py`
