# Some values that share memory or objects still part

Status: stated limit

- **Found by:** the author of the fixes to arguments and stored values, and an independent test of them
- **Showed as:** A write to one misses the other, or last digits differ, for:
  - views whose array is not in the value, if they cross as a row and a column do;
  - two arguments that overlap in part, if one is over four times the other's size;
  - a bag's item that its `map` also gets otherwise, and an object in a joblib argument of over 1 MiB;
  - a persisted transpose, multiplied by its matrix;
  - a fetched member of a class's set that has another member just like it.

  A bag's items that are generators over their partition's variables stay in their process, so a
  task that needs those of two workers raises `LimitExceeded`.
- **Cause:** They are pickled apart, or share no buffer without gaps.
- **Fix:** None for those that keeps ordinary programs under the cap.
  - A row and a column share an item only in a buffer as large as their matrix, so each block's edges would take the block's room.
  - A small argument that overlaps a large one, or is in a large one of joblib's, would bring a copy of it to each call.
  - Two results, such as a matrix and its persisted transpose, or a bag's partition and its function, may be loaded on two machines.

  Fixed are: other views with gaps, however many, which are stored in one buffer with shorter gaps; other arguments that overlap in part, with gaps or not;
  an array and its view as two arguments; an object in a keyword of `map_blocks`, or
  in a container that holds a future; a view or an argument beside bytes that start at an odd address;
  sliding windows, broadcasts and unaligned views, which were left behind when their array moved to such a buffer; and a
  class's constant in a partial, error, bound method, function, masked array or record array.
- **Cost:** Views with gaps that share items take up to four times their items' size, and their value is pickled twice.
  Over 64 of them are first marked in an empty buffer of that size, to see whether they share any.
- **Independent review:** Confirmed for these forms. Nothing shows whether a task will compare two values by identity, or write to one
  and read the other. Loading parted views read-only would make such a write an error, but also fail every task that writes to one
  and never reads the other, and Cython's typed views, which refuse read-only arrays. Dask parts all views as it sends them.
  The generators are loud, and are [another limit](unpicklable-results-cannot-meet.md).
  [The manual](../../docs/reference/what-a-task-may-rely-on.md#sharing-between-values) states the rest. Two forms could be fixed, and have entries of their own:
  [arguments that hold a future](argument-with-a-future-shares-no-objects.md) and [masks](rechunk-under-a-plain-meta-drops-empty-masks.md).
- **Test:** `tests/graph/test_parted_values.py`
