# A step on columns of two types depends on the cap

Status: fixed

- **Found by:** an independent test of batches
- **Showed as:** Times compared with dates as text, of which one was `unknown`, matched 782,227 rows under a small cap and none on one machine. On pandas 3, `ids.where(ids >= 0, floats)` gave integers under a small cap and floats on one machine.
- **Cause:** `Check.holds` in `dask_compat/exact.py` asks about each operand's family, but never about the pair. pandas converts the other column only if all of it fits.
- **Fix:** Text and objects are compared in batches only with their like, and values are replaced only from a column of the same type.
- **Test:** `tests/batches/test_mixed_operands.py`
