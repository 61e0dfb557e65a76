# `persist` rebuilds some collections wrongly

Status: fixed

- **Found by:** an independent test of the clients and connectors
- **Showed as:** A dask-geopandas frame lost its `spatial_partitions`, so `.cx[...]` raised. With `array.query-planning`, persisting an xarray object raised a `TypeError` about `rename`.
- **Cause:** The rebuilder came from a new collection of the optimised expression. xarray's rebuilder accepts `rename`, but passes it on to an array's that does not.
- **Fix:** A frame whose rebuilder is a method is rebuilt by its own, if optimising has kept its divisions. A rebuilder that turns out to refuse `rename` is given this run's futures under the old keys (dask_compat/collections.py).
- **Cost:** None.
- **Test:** `tests/libraries/test_persist_rebuilds.py`
