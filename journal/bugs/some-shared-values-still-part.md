# Some values that share memory or objects still part

Status: open

- **Found by:** the author of the fixes to arguments and stored values, and an independent test of them
- **Showed as:** A write to one misses the other, or last digits differ, for:
  - views with gaps whose array is not in the value, and two arguments that overlap only in part;
  - a bag's item that its `map` also gets otherwise, and an object in a joblib argument of over 1 MiB;
  - a persisted transpose, multiplied by its matrix;
  - an object in two arguments, if one is an object that holds a future,
    or is a container with a future among over 1,000 objects;
  - a fetched member of a class's set that has another member just like it.

  A rechunk of masked blocks under a `meta` that is
  not masked keeps other empty masks than Dask's.
  A bag's items that are generators over their partition's variables stay in their process, so a
  task that needs those of two workers raises `LimitExceeded`.
- **Cause:** They are pickled apart, or share no buffer without gaps.
- **Fix:** Not yet for those. To store views with their gaps would take the room of their whole array.
  Fixed are: an array and its view as two arguments; an object in a keyword of `map_blocks`, or
  in a container that holds a future; a view beside bytes that start at an odd address; and a
  class's constant in a partial, error, bound method, function, masked array or record array.
- **Cost:** none
- **Test:** `tests/graph/test_parted_values.py`
