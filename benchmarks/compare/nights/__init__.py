"""Whole nights of several stages, written with Dask's collections as a data scientist would."""
