# A sum of several `nanquantile`s depends on the cap

Status: open

- **Found by:** an independent test of arrays under a small cap
- **Showed as:** `da.nanquantile(x, [0.1, 0.9], axis=-1).sum()` of one oversized chunk with 2,100 columns differed from one machine's in its last digits. It was the same with ample memory.
- **Cause:** `_choice` in `batches/arrays.py` takes quantiles along the last axis to be in C order. Past 1,000 columns, or with another `method`, Dask leaves them to NumPy, whose result is in another order. A later sum then adds in another order.
- **Fix:** None yet. Those could be left whole, as they are along other axes.
- **Test:** `tests/batches/test_quantiles_order.py::test_several_quantiles_along_a_long_axis_keep_their_order`
