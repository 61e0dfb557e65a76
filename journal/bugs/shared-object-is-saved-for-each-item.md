# A bag's generator runs out of memory if its items refer to one large object

Status: fixed

- **Found by:** an independent test of the second fixes to set-up, graphs and joblib
- **Showed as:** A generator yields objects with slots, bound methods or partials that all refer to one table of 8 MB. When the partition goes to a later task, it fails with `TaskMemoryError`. Plain instances work. 0.3 failed with all of them.
- **Cause:** `_State` in dask_compat/partitions.py keeps the whole pickle of each object whose members it can't list, so the table is kept once for each item.
- **Fix:** The members of objects with slots, of bound methods and of partials are listed like any others. Equal parts of the remaining pickles, such as an array's data, are kept once.
- **Cost:** none
- **Test:** `tests/client/test_bag_values.py`
