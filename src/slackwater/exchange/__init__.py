"""Shuffles and rechunks, which move each byte once.

A piece is one source's rows for one output, and a section is one output's pieces in a block. The
path is: a collection's `cut`, `steps.divide` (one block a source), with two hops `steps.regroup`,
core/scheduler/tasks/exchanges (sizes and holders), runtime/worker/transfer/sections (serves),
runtime/worker/transfer/shuffle (into the reader's arena), and `steps.join`. `rows` and `pieces` lay
out the bytes. Dataframes also use `columns`, `notes`, `summaries`, `surveys` and `following`, and
arrays `casts`. `keys`, `index` and `matching` find a merge's rows.
"""
