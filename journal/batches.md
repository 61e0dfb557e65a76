# Partitions that are larger than a worker

Of 38 jobs that were rebuilt from public reports, 15 ended with `TaskMemoryError`: a gzip file, an
`explode`, a join with a small table, a sort by a few values, one Parquet file from many partitions.
DuckDB finished all that it was given, with half the memory. Only a merge of two shuffled sides could
be [sliced](skew.md). Paging finishes most such jobs, but its prototype took 2 to 14 times as long.

## One mechanism

A *source* gives batches, row-wise *steps* run on each, and what they leave is *spooled*. A spool knows
the whole's types, blocks and index, so a sink can take it batch by batch, or have it whole. A sort, a
join or an explosion is a sink of one spool and the source of the next. The sliced merge is now one
such source, and its own loop, gathering and files were deleted.

| Who decides to cut | |
|---|---|
| The client, from the files' sizes | It can't know the worker, nor how far text grows. Used only for arrays, whose sizes are exact |
| The worker, once the task has run out of memory | Needs no estimate, but wastes a run, spills everything first, and can't restart a writer. Not built |
| The task, by catching `MemoryError` | Arrow's allocator and pandas' C code don't fail cleanly. Not built |
| **The task, from its sizes** | No message and no restart. A wrong estimate only costs time, since paging follows |

| How steps join | |
|---|---|
| Wrap each of Dask's tasks, and pass a lazy value between them | Leaves the graph alone, but any step that is stored forces the whole. Not built |
| **One task for each region with a single result, or with only totals** | The read stays a step of its own, so it keeps its name in reports |

Jobs that fit run Dask's own tasks in a loop. 150 files of 20,000 rows on two workers, in CPU seconds
of all processes, three runs each in turn on a busy machine:

| | With pipelines | Without |
|---|---|---|
| Group-by | 3.8, 3.6, 3.3 | 3.5, 3.2, 3.5 |
| Join, then group-by | 3.7, 3.2, 3.6 | 3.4, 3.2, 3.4 |
| Sort | 5.1, 5.1, 5.5 | 5.5, 4.8, 5.2 |
| Filter, then mean | 0.9, 0.9, 1.1 | 1.1, 1.1, 1.0 |

That missed one case. When a lookup table had more rows than the partition, the table was taken for
the large side, and was hashed again in every task. The lake night went from 15 s to 30 until the
estimate asked the shared index first.

## The types of the whole

One null makes a column of integers floats, and one word makes a column of numbers text. Casting a
batch afterwards gives the type but not the blocks, and for JSON not even the values: "007" has become
7. So a batch is read together with *witnesses*, a few rows that force the whole's types, and pandas
does the rest. A late witness starts the pass again, once, after the rest has been looked through.

| Source | Its witnesses |
|---|---|
| Parquet | The first null of each integer column, and a row of each new dictionary |
| JSON | Lines that change how the earlier witnesses are read, found by bisection |
| A concatenation | A row of each form that its parts have |
| CSV | None. pandas infers types anew for every 2²⁰ cells, so a witness would hide what it really does. Batches are those very chunks where they fit, and dates get the first one's format |

Wrong guesses, each found by comparing with Dask:

- That a Parquet frame's rows are numbered from 0. The footer's range counts if it has the table's length.
- That pandas joins its chunks' categories in order. From 3.1 it sorts them.
- That a sum depends only on its values. Arrow adds floats chunk by chunk.
- That a merge's batches keep their categories. Dask casts a column if its `meta` says so.

## Sorts and groups

| Option | |
|---|---|
| Sorted runs and a merge | pandas has no merge of runs, and one in Python is slow. Not built |
| **Deal rows into buckets, by sampled keys** | Every comparison is pandas' own. Exact for a stable sort |
| **By one key of numbers: sort that key whole, and deal by rank** | pandas uses quicksort here, whose ties depend on every row. It takes 16 bytes a row |

Groups are dealt by a hash of the whole key, totalled by Dask's function, and dealt again to restore
their order. pandas adds pairwise if every group's rows are adjacent, and otherwise compensates. A
bucket could be adjacent by chance, so it gets two more groups that lie apart. A merge of two large
sides is dealt in the same way, with its rows' numbers as columns.

3 million rows of 128 bytes in one process, with a cap of 256 MiB against none. Single runs, in CPU
seconds under a profiler, before the changes below:

| | Whole | Cut |
|---|---|---|
| gzip CSV, then a group-by | 3.0 | 3.9 |
| Parquet, filtered and written | 1.6 | 3.5 |
| A join that grows 40 times, filtered and written | 0.7 | 1.5 |
| A sort | 5.3 | 6.4 |
| A group-by of three keys | 7.9 | 15.0 |

## The disk

Scratch values were in mapped files, whose pages counted against no cap. Spools now bypass the page
cache, and what must be whole is ordinary memory. An output that is over half of a worker's memory is
gathered straight into the spill file, one holder at a time, since direct writes must be aligned and a
request that breaks off must leave no gap.

On a disk that writes 390 MB/s, trips to it cost more than the CPU. The first sort wrote its rows five
times and read them seven, and took 31 s against 11. Rows that are on disk already are now read again
in place of being spooled, and sorted rows go straight to the writer: three writes and five reads.

Buckets were sorted, sliced and pickled. They are now an exchange's sections, in its encodings. With spools
coded too, a group-by of 512 MB wrote 462 MB in place of 1,888, in 30 CPU-seconds against 34. But coding a
spool that is never dealt costs 4 CPU-seconds a GiB against 1.2, and took a Parquet filter from 4.3 s to 6.2
("Keep spools and buckets in an exchange's encodings"). So a spool is coded only while its task waits for the disk.

Each Parquet batch made a class, whose cycle kept the batch alive until a full collection. A pass then
grew by 350 MiB, and failed at a cap of 400. It now grows by 95.

## A shuffle as a sink

A large file that fed a merge or a sort was made whole, and paged. Two gzip files of 1.4 times the cap
took 55 s to shuffle, against 18 with ample memory. They now take 23 (single runs, on a busy machine).

| Option | |
|---|---|
| A task, and so a source, for each batch | The client can't know how many there are. Not built |
| Several framed sections for one output | A holder frames each section anew from its index, so every transfer would change. Not built |
| **One section, with a piece for each batch** | The block's format and its transfers stay. A reader checks a long section once, and notes a checksum for each few pieces |

A block's bytes now depend on its worker's cap, so one that is made again elsewhere would seem to be of
another generation. Its meaning is therefore a running hash of each column, which large sources that
are not cut use too. That fails for objects and Arrow's fixed types, whose job may then have to redo more.

We took a sort's search of its divisions to [work row by row](bugs/batches-of-a-sort-went-to-other-partitions.md). It need not.

The first tests of this never shuffled at all. When only one column is read, Dask fuses a few files into
one partition. It then takes that frame for sorted already, or for a merge's lookup table. The second was a
real gap: the file was stored whole and indexed, and had not ended after 70 s. Each merge now reads it
for itself, in 27 s against 22.

## Other sinks

Single runs. The machine was busier for the paged ones.

| Job, with 384 MiB | Paged | Cut | How |
|---|---|---|---|
| 11 million words, counted | Over 70 s | 21 s | Dask explodes a series with a frame's step, which had no cutter. Counts are added by batch |
| `pivot_table`, 10 million cells twice | Not timed. Four times that was over 50 s | 17 s | pandas takes 100 bytes a cell, so a range of the index goes at a time |
| `to_csv` of 650 MB | Over 70 s | 33 s | In multiples of pandas' own chunk, within which it picks one format for dates |

These were left to paging, as they end soon: `groupby.transform` of a heavy key (10 s), a bag's
`frequencies` whose parts don't fit together (22 s), `nlargest` (15 s), and `persist` (41 s). A result
on disk would have to give every later task batches, or the whole's bytes without the whole.

The client fills a dataframe's blocks part by part. For 530 MB its peak fell from 1.58 to 1.18 times
that, in the same time.

## Arrays

A chunk's size is known in the client, so a large one is remade in pieces where the next step gives
the same values from any chunks. Sums don't. Nor does a maximum, which was a surprise: it keeps its
input's memory order, and a later sum shows that.

## What stands in the way

[The manual](../docs/reference/large-partitions.md#what-it-costs) has the times, from a busy machine. The goal
was twice the time with ample memory. A group-by of many groups misses it most. A concatenation, a count of
words and a CSV file's total miss it narrowly. On an idle machine, before the later sinks, files and sorts took
1.4 to 1.8 times as long, a join 2.3 and a concatenation 2.2.

- A join's batches cost pandas' fixed overhead, about 10 ms each.
- A concatenation's parts are spilled, and then spooled again, since the whole's types must be known
  before the first row is written.
- Dask joins a group-by's outputs once more, so each is made whole and stored in between. In a second run that
  took from 21 s to 100, and the job was still writing at 125. Storing a spool as its batches would end that.
- A total of floats needs its whole column, since pandas does not show its compensation.
- A stored result and a user's function need their whole partition, and are paged.
- A result that is larger than the cap can't be fetched by another worker.
- A gather to disk has one read and one write under way.
