"""Jobs written as users write them, with Dask's collections."""
