# A sum of several `nanquantile`s depends on the cap

Status: fixed

- **Found by:** an independent test of arrays under a small cap
- **Showed as:** `da.nanquantile(x, [0.1, 0.9], axis=-1).sum()` of one oversized chunk with 2,100 columns differed from one machine's in its last digits. It was the same with ample memory.
- **Cause:** `_choice` in `batches/arrays.py` takes quantiles along the last axis to be in C order. Past 1,000 columns, or with another `method`, Dask leaves them to NumPy, whose result is in another order. A later sum then adds in another order.
- **Fix:** A `nanquantile` with several quantiles is read in pieces only where Dask works it out itself: by the linear method, along a last axis of up to 1,000.
- **Test:** `tests/batches/test_quantiles_order.py::test_several_quantiles_along_a_long_axis_keep_their_order`
