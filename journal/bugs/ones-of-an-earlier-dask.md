# An array of Dask 2026.8's `ones` can't be made again under 2027.1

Status: open

- **Found by:** independent tests of environments and of the operator's tools
- **Showed as:** A lost published array raised `AttributeError: 'function' object has no attribute 'func'` after the workers' Dask was upgraded.
- **Cause:** The stored task names `dask.array.wrap._broadcast_trick_inner` as a curried function, which it no longer is. `zeros` and `full` use it too.
- **Fix:** Not tried. Have the loader take a plain function where toolz expects a curry, and name both versions when a stored task fails to load.
- **Cost:** None.
- **Test:** `tests/upgrade/test_later_dask.py`
