"""Cuts the work on a partition that is too large for its worker, where that changes no answer.

In the client, `planning` makes one task of a source of rows, the `steps` that follow it row by row,
and a sink. That task's function is a `pipeline`, which runs Dask's own tasks as they are unless a
source finds its rows too large (`sizes`). The steps then run on each batch, and what they give
waits in a `spool`, as one of the `partitions` that sinks can take a batch at a time.

Sorts, group-bys and `pivots` deal those into `buckets`, and `shuffles` into an exchange's block.
Large chunks of `arrays` are cut by the client.

Stored tasks name these modules, but for the client's. See journal/batches.md.
"""
