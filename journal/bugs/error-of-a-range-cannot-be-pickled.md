# The error of a failed range could not be pickled

Status: fixed

- **Found by:** running the tests of ranges after others that had installed tblib
- **Showed as:** `RecursionError` as the error was pickled. It was never released.
- **Cause:** it was raised while its exception group was being handled, so each referred to the other.
- **Fix:** it is raised afterwards (`objects/clients.py`).
- **Test:** `tests/objects/test_ranges.py::test_a_replaced_object_gives_the_new_one_or_an_error_and_never_a_mixture`
