# Fusing, ordering and encoding a graph

The client must turn a graph of three million tasks into a stream of batches in seconds, in an
order that keeps few results alive. `dask.order` takes 116 s at that size, and the whole night is
meant to take 230 s. Figures are single runs on a shared 32-core machine, with Python 3.11 and
Dask 2027.1.

## Order

Lower keys run first, so the numbering decides how much must be kept. Each candidate was replayed
on one worker, on the same fused graph, freeing a result after its last use.

**A plain depth-first walk** is fine for one reduction and useless for two: it finishes
`x.mean()` before it starts `x.std()`, and keeps all of `x`. It also follows argument order into
`f(new_part, total)`, and so loads every part before the first addition.

**First attempt.** Visit the deepest input first, and after each task also take its other users,
making a detour of up to 12 tasks to get one ready. That fixed both cases. The wrong guess was to
let a detour lead to further detours. On a stencil the walk then races along the array, and the
sums that would free it are left behind. Most results alive at once:

| Graph | Depth-first | `dask.order` | Cascading detours |
|---|---|---|---|
| Mean and deviation of 900 chunks | 914 | 27 | 27 |
| `map_overlap` in one dimension, then a sum | 19 | 22 | 904 |
| `map_overlap` in two dimensions, then a sum | 105 | 137 | 3,374 |
| `(x - x.mean(0)).std()` | 603 | 95 | 603 |

Counting results was a second mistake: it weighs a partial sum like a chunk, and a shuffle's split
like its whole. The next table uses the results' real sizes.

**Chosen.** Only the main walk starts a detour. A result with 16 or more users hurries just two
kinds of them: the splits of a shuffle, and users that free another input and have one use
themselves. So a finished mean releases the chunks that waited for it, while a fitted model does
not score every part at once, which would write them all to disk a second time. Peak bytes, as a
multiple of `dask.order`'s:

| Graph | Depth-first | Chosen |
|---|---|---|
| Mean and deviation | 196 | 0.36 |
| Means of `x*x`, `y*y` and `x*y` | 99 | 0.78 |
| Sums along both axes | 2.8 | 0.07 |
| `(x + x.T).sum()` | 56 | 0.25 |
| `(x - x.mean(0)).std()` | 9.2 | 0.54 |
| `map_overlap`, one and two dimensions | 0.39, 0.75 | 0.41, 0.57 |
| xarray monthly anomaly | 1.10 | 1.10 |
| Matrix product, 8 by 8 blocks | 0.94 | **2.6** |
| Matrix product, 20 by 20 blocks | 1.0 | 1.0 |
| Three reductions of one dataframe | 1.0 | 0.01 |
| Task shuffle; merge | 1.6; 0.98 | 0.84; 0.43 |
| A fold of 300 parts | 76 | 1.0 |
| `nightly`, `storm` | 1.0 | 1.0 |

The small matrix product lost because each block has 8 users, so detours made its partial products
early. The table is from before the cure. At first no task was hurried if its inputs all had 4 or
more users, but `x.T @ x` of a tall array then kept all of `x`: 1.3 s and 2,900 MiB copied, against
0.9 s and 600. Now such tasks are hurried unless the sums that they start would outnumber the
blocks that they free.

## Fusion

Dask fuses only tasks with one input, so a lookup table breaks every chain of `nightly`. Here an
input with 16 or more uses doesn't count, since most workers will hold it anyway. The 3,085,724
tasks become 1,285,723, and the results inside a chain are never serialised or stored. Chains stop
at 8 steps, to bound the work that a failure repeats. Neither 16 nor 8 was tuned.

## Payloads

Pickling Dask's `Task` objects would make each task process import Dask, and Dask runs
`dask.order` again inside every fused task. So tasks, fused ones included, are rewritten as nested
tuples that `program.py` interprets. Loading and running a one-step payload takes 3.4 µs.

For a four-step payload `marshal` took 1.3 µs and 481 bytes, and `pickle` 2.0 µs and 384 bytes.
The scheduler keeps every payload in memory and on disk, so the smaller won.

| Work | Before the first batch | Encoding | Payload |
|---|---|---|---|
| `nightly`, 3.09 million tasks | 3.4 µs a task | 4.4 µs | 129 bytes |
| Sum of a random array (Dask's optimiser: 90 µs) | 18 µs | 85 µs | 872 bytes |
| Dataframe task shuffle | 12 µs | 28 µs | 232 bytes |
| One `submit` of an importable function | | 21 µs | |

Compiling `nightly` adds 774 MiB to the client, and made another thread wait 0.18 s at most. After
`gc.freeze()` the wait was 0.46 s, probably because full collections become frequent when few
objects are left to count as old. Fused array tasks are slow because each has a private subgraph,
which is walked once for its inputs and again to encode it.

## Before the first task

Most of that time is Dask's. Of 270 ms in `rechunk`, 133 build the collection, 74 are Dask's
optimiser, and 60 are ours. `heavy-tail` spends about 2 s building 13,000 delayed calls, and 0.1 s
in the compiler.

| Option | Outcome |
|---|---|
| **Skip Dask's cull of plain delayed calls**, which it repeats for each list argument | Building such a graph: 1.6-1.7 s, from 2.0-2.6 s |
| Skip Dask's fusion of arrays' chains, since we fuse too | 10,000 chunks: 1.4 s from 1.5 s, and no gain on five other graphs. Reads from files need it to merge slices, so it stays |
| Stop the garbage collector while the user builds | 1.4 s from 2.0 s, but it is the user's process, and we aren't called until the end |
| Fuse diamonds, such as a result, two summaries of it and their sum | Not built. Storing and loading such results is a tenth of `heavy-tail`'s task time, but a task that changes its input must not affect its sibling. That needs a private copy, which can overfill a node that ran the tasks apart |

## The last task

Dask ends a `compute` with a task that joins the collection's parts. On a worker that needs the
parts and the whole at once: a 122 MiB array failed with `TaskMemoryError` on 256 MiB nodes. The
client now fetches the parts and runs that task itself, at the price of holding both for a moment.
`client.compute` still joins on a worker, because its future must stand for one result.

## What Dask's optimiser hides

Low-level fusion drops annotations from arrays and bags, and replaces a persisted collection's
futures by bare keys, which two collections may share. Both are read back from the unoptimised
layers that the expression still holds. An annotated collection is run unoptimised. Dataframes
record no annotations at all, so only those around `compute` apply to them.

A dataframe's disk shuffle was at first refused, as a bag's still is. It is now replaced by the
task shuffle of the same operands, which sends each row to the same partition.

There is no cluster-wide lock. Tasks that share a `SerializableLock` get an extra dependency on
one another, in running order, which can't form a cycle. For `to_zarr(mode="w")` that would have
serialised the computation fused into each write, so Zarr writes wait only for writes to the same
stored chunk or shard.
