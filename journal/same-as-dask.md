# Patches of Dask must not change its answers

A comparison of version 0.2 with Dask's synchronous scheduler found three patches that
changed results with no fault at all. `tests/graph/test_against_dask.py` and `test_seeds.py` now
take their answers from a process that has never imported Slackwater.

## Parquet files

Dask joins neighbouring files as it reads, so a column with nulls in one of them is float in all.
We worked on the files one by one, multiplied int32s, and a total came out 36% too low.

| Option | Result |
|---|---|
| Give a shuffle each file as a source | No task sees all the types, so it can't be exact. Removed |
| Filter each file, and join first after all if types differ | It had to guess which errors and which kind of index the joined frame would give. On 16 files of 600,000 rows and two slots it took 0.36 s against 0.37 s without (medians of 5). Removed |
| **Read as Dask does** | 229 lines fewer. A task holds a partition's files twice while it joins them, and a shuffle has fewer sources |

Those removals cost TPC-H something. At scale 3, on two workers of two slots and a busy machine, with
the versions alternating, in CPU seconds of all processes:

| | 0.2 | 0.2 without its shortcuts | Now |
|---|---|---|---|
| All 22 queries, sum of medians of 3 | 63.6 | | 66.9 |
| The same, in wall seconds | 22.0 | | 24.4 |
| A shuffle of 10 partitions, half of whose columns are integers; median of 6 | 1.69 | | 1.50 |
| Q3, in a second series; median of 6 | 2.46 | 2.96 | 2.67 |
| Q4, likewise | 2.17 | 2.50 | 2.13 |
| Q8, likewise | 3.00 | 3.23 | 3.42 |
| Q1, likewise; median of 3 | 6.43 | 8.02 | 6.01 |

Runs vary by more than the versions do: in the first series Q1 took 8.1 against 10.5. But without its
shortcuts 0.2 was slower than with them on every query tried, and slower than now on all but Q8.

### Taking files apart again, exactly

Of a partition of three files and four columns, reading takes 264 ms of CPU, making frames 55,
joining them 57 and a filter 116. Their footers take 1 ms. And at scale 20, Dask's partitions give
32 slots only 16 to 27 tasks.

| Option | |
|---|---|
| Join the Arrow tables, and make one frame | 45 ms in place of 112, but the tasks stay few and large. Not built |
| The client reads every footer | Delays the first task by a read of each file. Not built |
| **Each task reads the footers of its partition's files** (`reads.py`) | If they differ in a type, or an integer or boolean column has nulls, the partition is joined first as Dask does. For a shuffle, the first file's task then does that and the others give no rows. Only for local files, where a footer is cheap |

Only projections, renaming, comparisons and one filter run on each file: their types follow from
their inputs' types, where those of 0.2's arithmetic and `dt` did not. A file's frame is first given
the blocks that joining would give it. Without that step 9 of 12 directed comparisons with Dask
fail, and without the footers 4. A shuffle takes files as sources only if it drops their index.

Scale 20 on 8 workers of 4 slots and 2 GiB, on a quiet machine of 32 cores. The queries run in turn
on one cluster, and the versions alternate. Medians of 3, in seconds:

| | 0.2 | `c8ff57a` |
|---|---|---|
| All 22 queries | 42.8 (42.4 to 47.1) | 40.8 (40.6 to 42.0) |
| Their geometric mean | 1.62 | 1.59 |
| CPU of the whole run | 853 | 788 |
| Q3 | 2.17 | 2.09 |
| Q1 | 2.55 | 2.97 |
| Q14 | 1.06 | 1.68 |
| Q15 | 0.88 | 0.97 |

Two changes followed, and were not timed on that machine. Q1 and Q15 wrote out the whole joined index
only to take rows from it, and no longer do. Q14 had [another cause](skew.md#an-index-was-hashed-in-every-task).
On a busy machine with two workers, Q14 then took 4.3 s against 0.2's 4.1, and Q15 3.0 against 3.2.

## The seed of a sort

Dask samples divisions with a seed that is the token of the frame, and the divisions decide the
order of ties. Our names for persisted collections and futures were random, and an array's frame is
named after all its tasks, so an exchange changed the seed too.

| Option | Result |
|---|---|
| Keep Dask's names for persisted collections | Two runs of one graph get each other's results |
| A fixed seed | The same on every run, but never one machine's order |
| A table from our tokens to Dask's | Not built: it grows with every operation, and is lost by publishing |
| **Dask's token and then a mark** (`names.py`) | No state. Alone, it makes every run the same |
| **And describe the frame again when it is sampled** (`seeds.py`, `twins.py`) | One machine's order in 13 of the 15 jobs in `sorting_jobs.py`. A sort of persisted data hashes it on the workers first |
| Hash at every `persist`, as one machine does | Not built. It would cover a frame that is persisted twice, but reads and pins the earlier one for a sort that may never come |

Two of those 13 came later: one once exchanges kept Dask's blocks, and one once a persisted frame
remembered the expression that it came from, if that has a twin and no futures.

The other two give the same order on every run, but not one machine's, although the synchronous
scheduler has one answer for each (three processes agreed). Both need values that were unknown when a
name was made. A frame that is persisted twice could hash the first one's partitions at the second
`persist`, at the price of reading them again. An array made from a persisted frame passes its name
on to operations that can't be described again.

Marks alone at first left persisted arrays random: Dask hashes a `TaskRef` by its pickle, which hid
the mark. Dask also cuts long fused names short, so the mark is put back after that. Those names
end in Python's `hash`, so a long chain has no steady order on one machine either.

## Mapped files

A read-only map was read at `compute`, but "read-only" says nothing of other writers. Noticing a
change could only give an error, and Dask's copy in memory fails for a file larger than memory. So
the copy is made at once, in Dask's order of axes, and goes to a temporary file if it is large.

## What was left as it is

Column fusion, the client's joining of parts and the skipped culling of delayed values only move
Dask's own tasks. In 200 seeded jobs, the only differences were in the last bit of 6 sums, over
blocks that are views with gaps on one machine. Storing a block closes its gaps, on every cluster.

## The rules in detail

### Smaller differences

| | dask.distributed | Slackwater |
|---|---|---|
| A returned generator | Stays on its worker | Stays in its process. Return a list if the client fetches it, or if one task takes two generators. A bag's partitions become lists, and later changes to their items are replayed. One whose items read from its own source, as batches by `islice` do, stays in its process |
| Keys | One namespace for the cluster | Futures with equal keys are shared only within a client. Each `compute` runs its graph afresh, and each `persist` gives new keys. A partition that `persist` passes on unchanged is shared, and cancelling the new collection only releases it |
| `cancel` | Lets a running task finish | [Kills it](../docs/reference/promises.md#stopping-a-task), and stops the tasks of its graph that nothing else needs, including those that it submitted. Cancelling your own published result cancels it for everyone |
| `restart` | Restarts every worker | Stops this client's work and frees its results, except what is published or another client needs. Workers and plugins carry on |
| A `Client` shown in a notebook | Links to the dashboard | Has no link, since that contains a key. Use `client.dashboard_link` |
| `.compute()` | A worker concatenates the parts | Your process does, so the result need not fit on a worker. A dataframe briefly takes twice its size only if its partitions are under 4 MiB or differ in their types. `client.compute` uses a worker |
| `.compute()` with an asynchronous client | Raises | Blocks |
| `to_hdf5` | Raises | The cluster computes the arrays, and your process writes them a chunk at a time. Tasks can take only h5py objects that are open read-only, so `store` refuses one |
| `to_netcdf` to bytes or an open file, or with `engine="scipy"` | Raises | Your process holds all the data and writes the file. `compute=False` is refused |
| `da.from_array` of a memory map | Copies it into memory | From 64 MiB, copies it into Dask's `temporary-directory`, and sends it block by block |
| `SerializableLock`, as in `da.store` | Locks one process | Locks the whole cluster. Writes to parts of one Zarr chunk also take turns. A library's own lock, such as xarray's for HDF5, and that of `from_array(lock=True)` still lock one process |
| `dask.compute(array, delayed, array)` | Returns these in the wrong order | Creating a `Client` fixes that for the whole process |
| Building `delayed` graphs | A call takes longer as the graph grows | It does not, since a default client sets Dask's `delayed_optimize`, unless you have |

As on Dask, an array that is passed to a delayed call is computed separately from its other uses.
`persist` it to compute it once.

After `set_index` or `sort_values`, rows with equal keys come in the order that Dask gives on one
machine. Dask derives that order from a hash of the frame's history. To get that hash, a persisted
frame is read once more when it is first sorted, persisted again, or converted by `.values`,
`to_dask_array` or `to_bag`. Those three wait for it.

These are accepted and ignored:

- Arguments that only tune dask.distributed: `direct`, `fifo_timeout`,
  `branching_factor`, `connection_limit` and `heartbeat_interval`.
- Those that Dask passes to every scheduler: `num_workers`, `chunksize`, `optimize_graph`, `fuse`,
  `traverse` and `flush`. Any other unknown keyword of `.compute()` gets a warning.
- Annotations that the first table does not list. One that looks like a misspelling gets a warning.

A task's own exception is raised as it is, with its remote traceback. Its large attributes are
shortened if they exceed 8 MiB compressed, or if the worker has no room for them. Cancelled work
raises `concurrent.futures.CancelledError`, and a task that has [changed a script's
class](../docs/reference/dask-compatibility.md#classes-that-a-script-defines) may raise `ClassChanged`, a `RuntimeError`.
The rest are subclasses of `slackwater.ClusterError`:

### Dask's own tests

The array, bag, delayed and dataframe tests in Dask 2027.1's wheel were run on a cluster of two
workers, including inside `assert_eq`, and with `"tasks"` in place of the `"disk"` shuffle. Tests
that are marked slow or need the network, a GPU or pytest-mock were left out. 11,734 passed, 747
were skipped or are expected to fail, and 44 failed:

- 11 store into one process's memory.
- 7 have graphs that can't be pickled.
- 26 test other things, such as counters, identity, logs, a weak reference or a particular kind of
  shuffle.

Run in the same way, 42 of those fail on `dask.distributed` too. One of the other two sends a weak
reference, and one asks for the `"disk"` shuffle.

Of the tests of dataframe expressions, in `dask_expr`, another 4,480 passed, 16 were skipped or are
expected to fail, and 7 failed: 5 count a particular kind of shuffle, one counts a graph's tasks, and
one reads a list that its tasks add to.
