# Shuffles and rechunks on a store of serialised results

[Exchanges](exchange.md) have replaced all of this but the fusing of column operations.

Dask's task shuffles were written for live objects. On a store of bytes they were no faster than
Dask's peer-to-peer ones: `skewed-join` took 6.8 s against 6.6 s. Figures are from 16 nodes of
256 MiB on a shared 32-core machine, with Dask 2027.1. Its load ran from 15 to 100, and one job's
wall time from 2 s to 22 s with it, so the choices rest on CPU seconds and bytes.

## Selecting a piece unpickled all of them

A partition is split into a dict of up to hundreds of frames, and each frame has a task that
selects it. Every one of those unpickled the whole dict, which is quadratic.

| Option | Outcome |
|---|---|
| Keep the unpickled dict in the task process | Not built: it holds a second copy of each partition |
| Fetch byte ranges of a result, with no selector tasks | Not built: it changes checksums, lineage and eviction, for an estimated fifth of `rechunk`'s CPU |
| **Store the dict as a bundle of separately serialised pieces** | A selector passes bytes on, and its result is unchanged |

User CPU in task processes fell from 47 s to 17 s for `skewed-join`, and from 22 s to 11 s for a
bag's `groupby`. Only Dask's own selectors are rewritten, since a user's look-up may raise, and
must not fail its siblings.

## Whole partitions moved for one piece

A selector takes 0.2 ms, but an idle worker stole it, input and all, whenever its owner was inside
a 50 ms task. A partition with 48 selectors also counted as hot, and was spread. The compiler now
marks such a result as divided. Whole partitions copied fell from 559 MiB to none in a shuffle of
30 partitions, and from 1,159 MiB to 232 MiB in `rechunk` (whose plan changed too).

## Dask's rechunk plans

Dask plans for few tasks, by way of 128 MiB blocks. Turning 120 row blocks of 9 MiB into column
blocks failed with `TaskMemoryError`. Lowering `array.chunk-size` would change `"auto"` chunks, and
so random streams and sums of floats. A finished graph doesn't hold its blocks' sizes, so it can't
be planned again. The planner itself is therefore wrapped. It tries one to four stages of
geometrically spaced shapes, and Dask's own plan, and takes the cheapest in bytes and pieces.

| Plan for those 120 blocks | Passes over the data | Largest block | Pieces |
|---|---|---|---|
| Dask's | 3 | 122 MiB | 532 |
| Dask's, limited to 16 MiB | 4 | 16 MiB | not counted |
| **Chosen** | 2 | 14 MiB | 2,160 |

A fixed cost for a piece was a mistake: it chose a million tasks for 1,000 blocks of 640 MB. A
piece now costs at least a 32nd of a block. Blocks of 8 MiB were no faster than 16 MiB.

## Column operations

`compute` doesn't fuse a dataframe, and `df["c"] = df.a * df.b` is not a chain, so each such line
stored the whole frame again. Dask's own fusion copies a one-partition input's work into every
user, so we fuse only element-wise operations and filters that stem from one frame. Six
assignments and a filter on 200 partitions fell from 5.5 s to 1.4 s, and from 2.7 GiB spilled to
none. `map_partitions` is left out, so a function that changes its partition still changes only
its own.

## Before pacing

Seconds, beside dask.distributed with its default shuffle and no memory limit. The benchmarks are
medians of three alternating runs of `slackwater bench realistic`.

| Benchmark | Slackwater | Dask | Tasks' own time |
|---|---|---|---|
| `skewed-join` | 1.84 | 5.88 | 0.79 |
| `group-by` | 4.27 | 8.73 | 1.78 |
| `sort` | 2.02 | 6.00 | 0.82 |
| `rechunk` | 3.46 | 4.12 | 1.62 |
| `iterative-fit` | 4.36 | 15.5 | 1.47 |
| `text` | 2.76 | 14.5 | 1.75 |
| `heavy-tail` | 6.39 | 12.9 | 2.37 |

Other shapes, one run each, all with the bytes of `scheduler="sync"`:

| Job | Slackwater | Dask |
|---|---|---|
| Shuffle of 30 and of 500 partitions | 0.8, 3.3 | 2.8, 8.8 |
| Merge of 10 and of 200 partitions | 0.4, 2.7 | 2.2, 6.6 |
| `set_index` of 150 partitions | 1.7 | 4.9 |
| Group-by with `split_out=16` | 0.8 | 3.2 |
| A bag's `groupby` and `foldby` | 1.1, 0.3 | 7.4, 1.8 |
| Row blocks to column blocks, 1.1 GiB | 0.9 | 2.4 |
| Matrix product, 8 by 8 blocks | 1.2 | 2.0 |
| `map_overlap` of 400 blocks | 1.3 | 4.4 |
| xarray monthly anomaly, 1.8 GiB | 5.9 | 10.7 |

`rechunk` is not twice as fast as Dask. It holds 2 GiB at its barrier, and the nodes have room for
about half of that beside their task processes and working blocks. So 1.4 GiB goes to the device,
and workers stand idle for about a quarter of the run, probably waiting for it. Dask's 2 GiB of
shards stay in the page cache. Two stages also move the data twice; one would take 65,536 pieces.

Its stages at first ran one after the other, and each was spilled: all merges of the same
partitions queued on one worker, while the rest went on making roots. Dealing divided tasks singly
did nothing by itself. Also letting any worker take a merge whose pieces are scattered cut the
bytes written from 2.3 GiB to 1.5 GiB, and the time by a tenth to a quarter.

[Pacing](placement.md#running-ahead-of-a-reduction) then halved what `rechunk` writes, to 0.7 GiB,
and it takes 2.0-2.6 s beside Dask's 2.8-2.9 s. The disk no longer explains the rest: with 1 GiB
nodes and no spilling it was no faster. Each of its 6,400 selectors holds a slot for about 1 ms,
every byte is stored four times and sent twice, and 0.3-0.4 s pass before the first task. Twice
Dask's speed would leave 1.4 s, of which the tasks' own work takes 1.0. Getting near that needs
tasks with several results, so that pieces are stored once and have no selectors. Leaving room for
a piece that is larger than the last saved a tenth of the selectors' time, and none of the job's.

## Wrong guesses

- Returning and refilling the arena's pages was thought to explain `rechunk`'s system time. One
  worker gave back 96 MiB in the whole run, in 0.04 s.
- A group-by of 900,000 rows a partition was thought too large for 256 MiB. It needs 106 MiB of
  scratch, and fits once its inputs are read from disk. It never got that retry, because pandas'
  hash tables answer a failed allocation with SIGSEGV. It now finishes, though it replaces its
  task processes on the way and takes 8 s. At 1.2 million rows it still fails.
