# Reading a `dateutil` 4 rule raises `ClassChanged`

Status: fixed

- **Found by:** a test, under python-dateutil 4.0
- **Showed as:** A task that called `count()` on a global `rrule` failed. With 2.9 it passed.
- **Cause:** Version 4 gave the class a `__reduce_ex__`. Any class with one was compared by its whole pickle, caches included.
- **Fix:** If a reducer hands on a dict of fields, they are judged as any object's are. That holds for every library, and for cached properties.
- **Tried:** No rule can replace the five fields that libraries are known to fill as they are read. "A private field that the library's own code fills" also describes a model that a task has trained, whose loss would be silent.
- **Test:** `tests/serialization/test_class_changes.py`: "a library's private fields and cached objects count"
