"""Dask's writers, made safe to stop and to start again. Stored tasks name the functions here.

`known` tells them from other tasks. See journal/writers.md.
"""
