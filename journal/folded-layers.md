# Folded layers

A night of 40 TB is 300,000 files. With `read_parquet`, a filter, two merges and `to_parquet`, the client
spent 2.7 ms on each file of 50 columns, and the state folder 19 KB. So the night needed 1,000 s to be
sent, and 185 s before its first task. A climatology of 3 million chunks would have taken 24 GB of the client.

Profiles showed why. Dask made a new reader and writer for every partition, so no
[mould](cost-of-the-client.md) applied. Each task was made, searched for shared objects, searched for paths
and pickled, though it differed from its neighbour in one name and one number.

## Results

The release and this design in turn, three runs each, on 32 quiet cores. The join has 50 columns, and runs with empty tasks on 2,000
stand-in workers. Its clock starts once the files are listed. Other changes of the same weeks are in the second column too.

| Job | | Release | Folded |
|---|---|---|---|
| The join, 9,000 files | Seconds to the first task | 5.2, 5.2, 5.7 | 0.6, 0.6, 1.0 |
| | To the end | 39.8, 40.5, 41.7 | 3.9, 4.9, 5.3 |
| | The client's CPU seconds | 40 to 42 | 0.8 to 0.9 |
| | MiB of the scheduler, and of its folder | 410, 365 | 44 to 47, 13 to 18 |
| | Its longest stall, seconds | 0.04 to 0.08 | 0.10 to 0.12 |
| A climatology of 100,000 chunks | CPU seconds to build, to the first batch, and to the last | 3.2 + 7.1 + 1.0 | 0.2 + 1.5 + 1.4 |
| | The client's MiB | 828 | 150 |
| `map_overlap` and `to_zarr`, 50,000 chunks | CPU seconds | 4.7 + 1.8 + 4.6 | 4.5 + 1.3 + 0.9 |
| | The client's MiB | 629 | 368 |

At full width, in one run on that machine. The first column is extrapolated.

| | Before | Goal | Folded |
|---|---|---|---|
| 300,000 files: seconds to the first task, after the listing | 185 | 30, with the listing and to a busy fleet | 11.7 |
| To the end | 1,000 | 150 | **194** |
| The client's CPU for a file | 2.7 ms | 0.1 | 0.09 |
| The state folder for a file, at its fullest | 19 KB | 500 bytes | **1,130**, of which the tasks are about 340 |
| The scheduler's memory | 6 GB | 1 GB | **1.7** |
| Its longest stall | Seconds | 0.5 s | **3.5** |
| A climatology of 3 million chunks: the client's memory | 24 GB | 4 GB | 3.9 GiB, and 54 s to the first batch |

On four busy cores the same join had not ended after 380 s: see [the limits](#what-limits-the-rest).

## The design

A layer is kept as **one ordinary task**, in which a symbol, `Each`, stands where the partition's number
would. It holds a column: all the numbers, or any other value for each row.

```python
for at in each_of(count):  # range(count), or one Each
    layer[name, at] = Task((name, at), reader, TaskRef((other, at // 4)), item(parts, at))
```

- **The same code builds a task and a layer.** So shuffles, merges, column fusion and the plan of two hops
  are written once, and `Task.substitute` and `Task.fuse` work on a layer as they are.
- **A template is exact.** Dask's own `_task` is called with `Each`, for the classes that are known only to pass
  the number on. Readers have a rule each. `Each` can't be an index, a truth value or part of a pickle, so
  code that needs one value raises. Any other class keeps Dask's tasks, and the two forms mix in one graph.
- **Every row is still a node.** A table for each name gives a row's number from its indexes, so a layer's edges
  are a few array operations. Culling, the search for cycles, fusion and ordering are unchanged, and an
  unsound graph is refused before it starts. What looks into tasks does so once for a layer.
- **No task is made for a row.** Casting already walked a task in C, and took its inputs from the edges. It now
  walks the layer's task, and reads the row's value at each `Each`. Values that are not of Python's own types are
  pickled one by one, without the searches. Only the first three rows of a shape become tasks.
- **A long mould is a template and a row.** Past 1 KiB it is compressed, and the fillings follow it. The scheduler
  already kept a payload as its difference from a neighbour's, but only under 4 KiB. The journal compresses a batch
  whole. A task process unpickles what it did before.
- **Dask never sees a folded key.** What a collection keeps, such as `x[list]`, `to_delayed()` or an array that
  was passed to a delayed call, is a mapping that unfolds if anyone else reads it.

Every partition keeps its own task, result, checksum and run, so none of the faults of [tiles](tiles.md) can return.

A graph is unfolded if one key is in both forms, as when a frame is computed with its own `to_delayed()`. So is
one with annotations by key or a user's own optimiser, and one where two shuffles meet in a task of the other form.

## Options

| Option | For | Against | |
|---|---|---|---|
| Make every task natively, from shared objects, as arrays did | A small change. A trial sent 100,000 files in 96 s, for 338 | 1 KB for each of 14 steps a file, and every search still visits each. It left 142 s before the first task of 300,000 | Replaced, for arrays too |
| Compare two partitions' tasks, and blank what differs | No list of classes | A guess. The first and last partitions often differ from the rest | Not built |
| Order and fuse layers, with no node for a row | No arrays of nodes | A second ordering, for all that mixes the forms. Ordering and fusing take 2 µs of a file's 85 | Not built |
| A second encoder for rows, with a payload of (template, index, arguments) | About 20 µs a file less, by estimate | It would repeat the rules for constants, repeated inputs, chains and class news | Not built |
| The template as a literal, which each task takes | Sent to each worker once | One more input for every task, and a hot one. The scheduler, which is now the limit, pays more for an input than for 2 KB | Only for arguments over 4 KiB, as before |
| Compress batches in the client | A twentieth of the bytes on its link | The client reads its own batches after a refusal, and the scheduler paces itself by their size. Reading batches is under a tenth of its time | Not built |
| **One task with a symbol** | | | **Built** |

## What each step gained

Single runs on four cores of a busy machine. Times are the client's CPU seconds, to the first batch and from there to the last.

| Step | Job | Before | After |
|---|---|---|---|
| Folded dataframe layers, and casting from columns | The join, 3,000 files | 6 + 19, under a profiler | 0.2 + 0.1 |
| A long mould is compressed | The same | 52 MB sent | 21 MB |
| The journal compresses batches | A filter and a merge, 6,000 files of 50 columns | About 2 KB a file | 178 bytes |
| Columns of other objects | `read_csv`, 3,000 files | 0.4 + 2.5 | 0.2 + 0.3 |
| A file's name comes with its number | `name_function`, 3,000 files | 0.4 + 2.6 | 0.1 + 0.2 |
| Unfolded tasks share their objects | `to_csv`, 3,000 and 20,000 files | 1.6 ms a file | 0.44 |
| Folded array layers | `map_overlap` and `to_zarr`, 18,000 chunks | 1.0 + 1.9, 207 MiB | 0.8 + 0.5, 138 MiB |
| Folded takes | A climatology of 18,000 chunks | 0.8 to build, 1.7 + 0.5, 118 MiB | 0.1, 1.2 + 0.6, 41 MiB |
| A frame's delayed values share its folded layers | A group-by of 12,000 persisted partitions, then `to_delayed` | 2.5, under a profiler | 1.6 under one, and 0.95 without |
| A merge with an indexed table of several partitions | 6,000 files, and a table of 4 | 1.7 + 0.3, 102 MiB | 0.2 + 0.1, 32 MiB |
| Slices are chosen with arrays | The same, and the anomaly | 33 and 265 µs a chunk in that pass | 8 and 90 |

## What went wrong

- **Rows were numbered after other tasks, and that changed the order.** The walk takes a block's users by
  their edges' places. An overlap's edges then came after the boundary's, and a band went to the wrong team. Rows' edges now come first.
- **Folding small layers cost more than it saved.** An overlap of 25 blocks has nine kinds of block, and took half as many calls again.
  An array's layers are now folded from 64 rows each. A dataframe's tasks cost more, so its layers are folded from 16.
- **Small graphs still pay a little.** Compiling one makes 2 to 19% more calls than in the release, and a dataframe of 20 partitions 11% fewer.
- **We expected arrays to gain most from folding Dask's blockwise layers.** That took a climatology only from 150 MiB to 118. Most of its tasks
  are those of `x[list]`, which Dask writes out as the job is built.
- **`FusedIO._task` is quadratic** in Dask, since it works out all buckets for each partition. Its folded layer asks once.

## What limits the rest

[The wide night](wide-night.md) has what was done about the following, and later figures.

**The scheduler does.** It spent 182 of the join's 194 s, about 200 µs for each task and its sections. Taking in batches is under a
tenth of that, so storing rows as templates there would gain little.

- **Its profile is flat** up to 75,000 files: placing 14%, workers' reports 15%, the policies' cycle 10%, sending 8%.
- **The second hop grows faster than the width.** Each reader is sent a directory of its exchange's blocks, which is encoded again for each.
  On the busy machine, workers fell silent for moments, and blocks that had been moved had several holders. Every such moment
  revised the directories and sent them again, which took over half of the scheduler's time.
- **With tasks of 50 ms or less, the first hop piled up** on a tenth of 2,000 workers, and `Relieve` then moved 68,000 blocks. We guessed
  that holders of the reader's literal were offered every group. Leaving that out changed nothing: the fullest held 11.5 GiB either way.
  A full worker now leaves groups to emptier ones. The figures above are from before that.
- **Its records take 2.9 KB a file** before anything runs: three tasks, three further sections, and their teams' options.
- **Most of the state folder** is written as tasks finish: checksums, and the small results that are kept.

In the client, a file's 90 µs is about a fifth the search for files that are both read and written, and half casting and sending.
These are still made task by task, at 0.3 to 0.8 ms a file: the writers of `to_csv` and `to_json`, `read_json`, a shuffle of unknown categories, and Arrow's reader when Dask joins its files. So are an array's slices, concatenations,
rechunks and random blocks, which Dask writes out as the job is built. They are most of the overlap's 4.5 s. Moulds
remain for those, and for `map`, `delayed` and plain graphs.

A million files, 100 users' jobs at once, and the loss of workers at full width were not run.
