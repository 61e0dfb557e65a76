# Some harmless uses of a class raise `ClassChanged`

Status: open

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** These were right in version 0.4, and need `__task_local__` if the task returns an instance:
  - a read of a missing key of a global `defaultdict`;
  - a cache in a dict that a cached property made, or a read of a `StringIO` that one made;
  - a property of an `Enum` that keeps its result in the member;
  - a helper under `toolz.memoize`, since to pass that [lost ids](memoized-id-is-lost.md);
  - a library's object that caches objects in plain attributes. Of 37 more that were tried, three do: SQLAlchemy's `Table`,
    a Dask frame and SciPy's `ShortTimeFFT`.
- **Cause:** Python or the library does write to the global, though the script has no assignment.
- **Fix:** None is exact for those. `COUNTS[word]` leaves the same dict behind as `COUNTS[word] = 0`, which puts a word in a
  vocabulary, so to pass one would lose the other in silence. These no longer raise:
  - The `__init__` that Python copies into a class whose first base is a `Protocol`. It is not sent, and goes when its base is loaded again.
  - A generator that each method seeds before it draws. If a method may go on from where another left it, the task still fails.
  - A sparse matrix that has put its entries in order.
- **Cost:** A sparse matrix that is out of order is copied to be hashed.
- **Test:** `tests/serialization/test_class_changes.py`: `test_an_open_bug`, and the cases of a protocol, a generator
  and a library's object
