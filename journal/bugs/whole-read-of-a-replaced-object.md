# Reading a whole object failed if another program replaced it meanwhile

Status: fixed

- **Found by:** a task that calls `fs.cat` on an object of over 6 MiB that is being replaced
- **Showed as:** `FileExpired`, where 0.5 gave the old or the new value. It was never released.
- **Cause:** one GET is atomic, and several ranges are not.
- **Fix:** the object is then read again with one request (`objects/ranges.py`).
- **Test:** `tests/objects/test_ranges.py::test_a_replaced_object_gives_the_new_one_or_an_error_and_never_a_mixture`
