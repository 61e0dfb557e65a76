# Some values that share memory or objects still part

Status: open

- **Found by:** the author of the fixes to arguments and stored values, and an independent test of them
- **Showed as:** A write to one misses the other, or last digits differ, for:
  - views whose array is not in the value, if they cross as a row and a column do;
  - two arguments that overlap in part, if one is over four times the other's size;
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
- **Fix:** None for those that keeps ordinary programs under the cap.
  - A row and a column share an item only in a buffer as large as their matrix, so each block's edges would take the block's room.
  - A small argument that overlaps a large one, or is in a large one of joblib's, would bring a copy of it to each call.
  - Two results, such as a matrix and its persisted transpose, or a bag's partition and its function, may be loaded on two machines.
  - The masks follow from Dask's own steps. Under a plain `meta`, every rechunk would have to take those, and move its data once for each.

  Fixed are: other views with gaps, however many, which are stored in one buffer with shorter gaps; other arguments that overlap in part, with gaps or not;
  an array and its view as two arguments; an object in a keyword of `map_blocks`, or
  in a container that holds a future; a view or an argument beside bytes that start at an odd address;
  sliding windows, broadcasts and unaligned views, which were left behind when their array moved to such a buffer; and a
  class's constant in a partial, error, bound method, function, masked array or record array.
- **Cost:** Views with gaps that share items take up to four times their items' size, and their value is pickled twice.
  Over 64 of them are first marked in an empty buffer of that size, to see whether they share any.
- **Test:** `tests/graph/test_parted_values.py`
