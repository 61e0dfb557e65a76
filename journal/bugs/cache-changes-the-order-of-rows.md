# A cached step of a dataframe changed the order of rows

Status: fixed

- **Found by:** random programs, compared with one machine
- **Showed as:** Under `cache=True` a later sort put equal keys in another order. `frame.assign(y=frame.x.map(f))` moved whole rows, if the frame's divisions were unknown. It was never released.
- **Cause:** The step was wrapped in an expression of ours. That changed the name that seeds a sort, stopped Dask's optimiser, and made Dask align the column with its own frame by a shuffle.
- **Fix:** The step's function has a mark, which names leave out, and the wrapper is added only as the graph is built (`dask_compat/cached_frames.py`).
- **Test:** `tests/recall/test_cache.py::test_a_cached_step_changes_no_row_and_no_order_of_equal_keys`
