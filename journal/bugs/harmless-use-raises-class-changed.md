# Some harmless uses of a class raise `ClassChanged`

Status: stated limit

- **Found by:** an independent test of the fixes to scripts' classes
- **Showed as:** These were right in version 0.4, and need `__task_local__` if the task returns an instance:
  - a read of a missing key of a global `defaultdict`;
  - a cache in a dict that a cached property made, or a read of a `StringIO` that one made;
  - a helper under `toolz.memoize`, since to pass that [lost ids](memoized-id-is-lost.md);
  - a library's object that keeps a cache in plain attributes. Of 141 uses that were tried, 14 raise, such as those of
    SQLAlchemy's `Table`, a Dask frame, a colour map and SciPy's `ShortTimeFFT`.
- **Cause:** Python or the library does write to the global, though the script has no assignment.
- **Fix:** None is exact for those. `COUNTS[word]` leaves the same dict behind as `COUNTS[word] = 0`, which puts a word in a
  vocabulary, so to pass one would lose the other in silence. Telling a read from an assignment would not help: in `defaultdict(lambda: len(IDS))`, it is the read that gives a word its id. So does a cache in a cached property's dict, and a read moves a
  `StringIO` on, whether or not the next reader is to go on from there. For a while those two passed, but only because every edit to
  a cached property's object was lost. These no longer raise:
  - A property of an `Enum` that keeps its result in the member. It counts as a cached property: a task process watches it fill
    an empty attribute, so an assignment from anywhere else, a later edit and a counter still raise.
  - The `__init__` that Python copies into a class whose first base is a `Protocol`. It is not sent, and goes when its base is loaded again.
  - A generator that each method seeds before it draws. If a method may go on from where another left it, the task still fails.
  - A sparse matrix that has put its entries in order.
- **Cost:** A sparse matrix that is out of order is copied to be hashed.
- **Independent review:** Confirmed. The global did change, and only its user knows whether that matters. The error is loud, and one line
  answers it. [The rules](../script-classes.md#changes-to-a-class) state it.
- **Test:** `tests/serialization/test_class_changes.py`: `test_a_use_that_changes_a_global_needs_task_local`, and the cases of a protocol, a generator,
  an enum's property and a library's object
