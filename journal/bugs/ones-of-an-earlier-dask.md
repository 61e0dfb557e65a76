# An array of Dask 2026.8's `ones` can't be made again under 2027.1

Status: fixed

- **Found by:** independent tests of environments and of the operator's tools
- **Showed as:** A lost published array raised `AttributeError: 'function' object has no attribute 'func'` after the workers' Dask was upgraded.
- **Cause:** The stored task names `dask.array.wrap._broadcast_trick_inner` as a curried function, which it no longer is. `zeros` and `full` use it too.
- **Fix:** Where that function is plain, it is given the `func` attribute by which toolz loads a curry.
- **Cost:** None.
- **Test:** `tests/upgrade/test_later_dask.py`
