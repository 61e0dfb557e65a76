# On pandas 2.2, parsed times depend on the cap

Status: fixed

- **Found by:** an independent test of batches
- **Showed as:** `to_datetime` with `format="ISO8601"` and `utc=True`, of texts of which only the first had an offset, gave other hours for 97% of the rows under a small cap.
- **Cause:** pandas 2.2 gives a text with no offset that of the latest row that had one, and a batch forgets it. `dask_compat/by_row.py` lists every format.
- **Fix:** Only a format with `%` is cut.
- **Test:** `tests/batches/test_mixed_operands.py::test_times_with_and_without_offsets`
