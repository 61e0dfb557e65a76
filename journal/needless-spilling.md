# Not making what can't be used yet

## The problem

Graphs that need little memory at once still spilled: 19 GiB for tasks with six large inputs of
their own, 3.2 GiB for a cumulative sum, 16 GiB for a group-by that must keep 5. To find the kinds,
we recorded the sizes and times of 42 array, xarray, dataframe and delayed graphs, and replayed them
through the real ordering and scheduler in the simulator, on 4 workers of one slot, 16 of one and
2 of eight. Figures marked *simulated* come from there. The others are single runs of real
processes on a busy machine, on 4 workers of 512 MiB, where bytes are steadier than seconds.

## What each kind needed

| Cause | Cure | Before | After |
|---|---|---|---|
| Dask gives blocks and their thin edges one name, so their group's size meant nothing | A group for each layer | `cumsum`: 0.03 to 2.1 GiB | 0.01 GiB at most |
| Pacing counted only results that had arrived | Count those on their way | Six inputs on 2 x 8 slots, simulated: 8.3 s, 4.4 GiB | 1.9 s, 0.9 GiB |
| The small steps that blocks waited for sat in a lane, behind every worker's own backlog | Such a step goes before a later task of the backlog | A prefix scan on 2 x 8, simulated: 3.1 s, 1.5 GiB | 0.5 s, nothing |
| Terms of a square product queued at their inputs, so three workers waited for the fourth | Deal them in runs, beside the terms they are added to | 23.2 s, slots 61% busy | 13.1 s, 99% busy |
| By counts, `x.T @ x` with 8 columns of blocks looked like a square product | Order by chunks' sizes, where arrays give them | Simulated: 29 s, 2.4 GiB | 5.0 s, nothing |
| Dask joins neighbours before a shuffle to fewer partitions, and the join did not fit beside its inputs | Cut the neighbours directly | Group-by: 37.5 s, 10.0 GiB | 13.2 s, 5.0 GiB |
| A later job ran after the whole of an earlier one | Its tasks follow their inputs, and their other inputs are made alongside | Three chained maps: 3.1 GiB. Six chained persists: 11.9 GiB | Nothing, and 3.2 GiB |
| A group kept the size of an earlier job's namesake, so a mean looked too large to follow its input | Its own first result replaces that | Six rounds of persist and mean: 27 GiB read back | 16 GiB |
| With 16 slots, 16 more inputs were read ahead, and a result made from a spilled input counted as no growth | Queue a third as many, and count it | `nightly` of 128 MiB parts, simulated: 63 s, 82 GiB | 52 s, 70 GiB |

They build on the three rules for running ahead of a reduction in [placement.md](placement.md).

## How long to wait

A full worker used to wait 0.3 s for a straggler, at any size. Going on costs a write and a read of
up to its whole room, so it now waits about as long as that write would take, from 0.3 to 10 s, and
for as long as the earlier work keeps ending. The first version had no upper bound. A simulated
fleet, whose scheduler was slow to release blocks, then stood still for 25 s at a time. So a wait
also ends as soon as nothing of that client's is running.

## Beside Dask

On an otherwise idle machine, one run each, the square product took 21.7 s against Dask's 28.2, and
the loop of persists 16.7 s against 33.8.

## What it costs, and what is left

- Dealing out a product's terms copies and reads more: about one block a term. With 16 simulated
  workers on one disk of 1 GB/s, it took 14.5 s against 11.1. Tiles of outputs would halve the
  traffic, but the ordering does not know a task's row and column.
- A climatology groups by day and then sums by time, so no order keeps both together. It spills
  2.2 to 2.4 GiB, less than the 3.3 that keeping the input would, but copies 10 GiB. With half as
  much room, on 2 workers of 4 slots, it spills 6.9 GiB: the partial means that wait are twice the
  size of their blocks, and Dask's metadata does not say so. Making each piece of a day's mean where
  its block is cut the copies by a quarter in the simulator, but no time, so it was left out.
- With 24 MiB parts on 256 MiB nodes, `nightly` writes 2,408 to 2,504 MiB of the 2,400 that it
  keeps. About 1,950 must leave memory, since one task and its inputs nearly fill a node.
- Sizes are known only for arrays. Dataframes and delayed calls are still ordered by counts.
- Recomputing a cheap source in place of spilling it was not built: a task may have side effects.
