# A text cell of a shared frame could not be set

Status: fixed

- **Found by:** an independent review of 0.3's promises
- **Showed as:** `table.loc[label, 'name'] = 'x'` raised AttributeError.
- **Cause:** The check for changes removed the attribute `_cache`, which pandas' Arrow arrays need.
- **Fix:** It empties the cache, and leaves the attribute.
- **Cost:** none
- **Test:** `tests/cluster/test_isolation.py::test_a_change_to_a_kept_value_works_and_reaches_no_later_task`
