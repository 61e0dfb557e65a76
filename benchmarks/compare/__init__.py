"""Workloads with known answers, run on Slackwater and on dask.distributed side by side."""
