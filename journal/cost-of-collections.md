# The client's cost of Dask's collections

A Dask array of a million small tasks gave no answer in 200 s, with the cluster idle for most of
them, and a loop of 260,000 delayed calls took 150 s to build. Profiles put nearly all of it in
Dask's code on the client. Figures are CPU seconds of single runs, from building a collection to
its last batch, without a cluster. The machine was overloaded, so only compare those of one table.

## Arrays

The job has 43,008 blocks and 243,718 tasks: `map_blocks` with `block_id`, a tree reduction that a
delayed call takes, an overlap and a second reduction. Each row lacks one change.

| | Building | To the first batch | Other batches | In all |
|---|---|---|---|---|
| Before (also without tiles) | 7.3 | 15.6 | 8.6 | 31.5 |
| **Now** | 0.6 | 0.9 | 1.9 | **3.3** |
| With Dask's culling, fusion of tasks and materialising | 4.0 | 12.1 | 3.5 | 19.7 |
| With Dask's renaming of the array that a delayed call takes | 7.4 | 1.0 | 2.0 | 10.4 |
| With Dask's tasks for reductions | 1.6 | 1.4 | 2.5 | 5.4 |
| Without ageing new objects | 0.5 | 1.1 | 2.4 | 4.0 |

Four times that size takes 2.3 + 4.8 + 6.8 s, and 1.2 GiB.

**Expansion** (`dask_compat/expansion`). Dask still fuses layers. We then go backwards from the
outputs, and make only the tasks that are asked for, a layer at a time. A blockwise layer, an
overlap and a level of a reduction each become one `Template`, and plain tasks that give it their
inputs. A graph with any other kind of lazy layer goes through Dask's optimiser, whole. So does
every graph outside `compute`, `persist` and a delayed call's arguments, since a dataframe that is
made from an array is named after its tasks, and that name seeds its sorts.

Three things that Dask's fusion of tasks did had to be kept:

- A slice of a block of a file reads only that slice. Dask's own code does this, on those tasks alone.
- In `x + y` of two random arrays, one task makes both blocks and adds them.
- A view goes to its only user as it is. We guessed that our own chains covered this, and 900 seeded
  jobs agreed. But chains were cut every 8 steps, a stored view loses its gaps, and numpy then sums
  it in another order: one of 12 jobs that were built to show it differed in the last bits. A chain
  of blocks is now never cut where Dask would have fused it.

**Renaming.** Dask gives an array that a delayed call takes keys of its own, so that it is computed
again instead of being kept. We keep that, but not the second task around each, nor the old tasks.

**Ageing.** Pausing the collector only put its work off: it then walked every new object once for
each generation, which was a fifth of the time. `gc.freeze()` and `gc.unfreeze()` move them to the
oldest at once. Cycles among them would then wait for long, so a test checks that a graph has none,
and every eighth such pause ends in a full collection.

| Not chosen | Why |
|---|---|
| A plain task for each step, without fusing layers | 12.7 tasks a block in place of 5.7, by counting |
| Setting Dask's `array_optimize` | It would also apply to `dask.optimize` and `to_delayed`, whose tasks end up in names |
| Index arithmetic in numpy | Every task needs its key as a tuple anyway, and `zip` makes those from tuples of indexes |
| Expanding layers on the workers | Not built. Ordering, tiles and exchanges read every task, and tiles already send a template once each |

| Other jobs | Before | Now |
|---|---|---|
| Arithmetic and `std` on 20,000 blocks | 4.5 | 1.1 |
| `map_overlap` on 5,000 random blocks, in two dimensions | 7.2 | 3.1 |
| Filter, assign and group 10,000 partitions of a dataframe | 6.1 | 2.0 |

The dataframe gains because partitions whose fused column operations are alike share a template.

## Delayed calls

Dask copies every earlier layer for each call, and optimises and culls a graph for each item of a
list. Both take time in the square of the graph's size. Now a call only links to the graphs beneath
it, which are merged when someone reads the layers, and a list's items are left as they are.

| | Now | With Dask's copying | With Dask's lists |
|---|---|---|---|
| A chain of 10,000 | 0.7 | 15.0 | 0.6 |
| 6,000: parts, a model of them all, and each part scored with it | 0.6 | 4.3 | 13.0 |
| 30,000: two steps for each part, and a list of them all | 2.5 | 2.7 | 5.1 |

The last two took 34 and 26 s before, since Dask's culling at `compute` also cost each layer all
the keys. With 260,000 calls they now take 21 and 18 s, of which 16 and 14 are building.

## What remains

| Where | Cost | Why it stays |
|---|---|---|
| A delayed call: `uuid4`, configuration, `Task` and the collector | 36 to 60 µs, two fifths of it the collector's | The loop is the user's, so the collector can't be paused around it |
| `da.random` seeds a generator for each block as the array is built, and each is pickled | Over 100 µs a block | They are the random numbers |
| `block_info` is a dict that Dask builds for each block | Not measured | Users get that dict |
| A dataframe's expressions write a `Task` for each partition and step | About 10 µs each | Their classes differ in how they do it |
| `dask.compute` of a dict, or of mixed kinds, makes an expression for each value | Not measured | Only delayed values alone, or one list or tuple of them, go as one |
| Making, indexing and reading a task of ours, before the first batch | 4 to 5 µs | The profile is flat: allocation and dict lookups |
| `client.compute` of delayed calls that are all outputs | 55 µs each | Flat too: no tiles, and a future for each |
| `client.map`; `gather` | 17 µs a call, or 30 with a future and a keyword; 3 µs in the caller, and 5 to 11 in the link's thread | Unchanged: see `cost-of-a-future.md` |
