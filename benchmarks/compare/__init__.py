"""Workloads with known answers, run on Slackwater, dask.distributed and Frisky side by side."""
