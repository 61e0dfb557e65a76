# Each task's copy of an argument deletes its files

Status: fixed

- **Found by:** an independent test of live values
- **Showed as:** An argument's `__del__` removes its folder. Tasks after the first find it empty, as do all if the script drops the argument.
- **Cause:** Every copy was finalised like the original, which nothing kept alive.
- **Fix:** A copy's `__del__` is [stopped before a removal](../live-objects.md#arguments-that-have-finalisers), and futures keep the original. Native removals, and a changed copy's requests, are a stated limit.
- **Cost:** Such an argument is pickled twice, and hashed as it is loaded.
- **Test:** `tests/cluster/test_lent_arguments.py::test_only_the_original_deletes`
