# Times compared with a category of texts depend on the cap

Status: fixed

- **Found by:** an independent test of batches
- **Showed as:** With one `unknown` among the dates, 782,227 rows matched under a small cap, and none on one machine.
- **Cause:** `_go_together` in `dask_compat/exact.py` sets only text and objects apart. pandas converts a category's rows as a whole too.
- **Fix:** Categories are compared in batches only with categories, and booleans are replaced only from their own type.
- **Test:** `tests/batches/test_mixed_operands.py::test_times_compared_with_categories`
