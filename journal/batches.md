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
`frequencies` whose parts don't fit together (22 s), and `persist` (41 s). `nlargest` by one key was too, until it took
each batch's own rows as candidates: 23 s became 6.6, for a file of 1 GB.

The client fills a dataframe's blocks part by part. For 530 MB its peak fell from 1.58 to 1.18 times
that, in the same time.

## A result as a sink

Dask shuffles a wide group-by to more outputs than were asked for, and then concatenates them. Each was made whole, which was
paged, and united its index's levels. The next task loaded that, was paged too, and spooled it again.

| Option | |
|---|---|
| One task for all the outputs that are joined | Jobs that fit would lose slots, and the client can't tell them apart. Not built |
| The concatenation as an exchange | Has the transfers and checksums, but every job that fits would copy its rows twice more. Not built |
| Any large result as batches, for `persist` too | Its bytes depend on the cap, so one that is made again on another worker would be another generation. And a task that needs the whole would hold it twice. Not built |
| **Batches, only where one task joins the parts** | The spool's bytes are streamed into a bundle. The part counts as a step of that task, so its meaning is constant |

A group-by of twice the cap went from 55 s to 18, with nothing paged (single runs, at a load of 55 to 65). The branches of a tree of
totals or of distinct rows are stored so too. A concatenation sorts its levels unless all of its parts' are equal, which depends on where
they end. So a part with several levels is stored whole, unless `reset_index` or a group-by follows.

## Arrays

A chunk's size is known in the client, so a large one is remade in pieces where the next step gives
the same values from any chunks. Sums don't. Nor does a maximum, which was a surprise: it keeps its
input's memory order, and a later sum shows that. So a rechunk is remade only if Dask would copy its
slices into C order, which it does with those of half a chunk or less.

## A file that is read twice

The gzip CSV job of the benchmark took 2.6 times as long as with ample memory. We suspected its batches, but a profile shows that
parsing and inflating cost little more in them. The sum at the end needs its whole column and each row's group: 17 bytes
for each of 17 million rows, and 9 more while a nullable column's pieces are joined. That doesn't fit in 512 MiB. The
benchmark's warm-up has left memory in the process, so the worker starts the task again in a new one, which reads the whole
file again, and is paged all the same. Single runs, at a load of 50 to 95:

| | CPU seconds | Started again | MiB paged |
|---|---|---|---|
| Ample memory | 21, 31 | No | 0 |
| After the warm-up | 56, 57 | Yes | 589, 592 |
| With no warm-up, and so with imports | 34 | No | 597 |
| After it, with "Fill a nullable column in place for its total" | 58 | Yes | 161 |

That commit was reverted, as the second reading stayed. Paging cost under 5 s in each run, and starting again about 20 or more.
`Endings.cannot_fit` prefers a new process however long the task has run. Weighing that time against paging was not tried.

## What stands in the way

[The tables below](#what-it-costs) have the times, from a busy machine. The goal
was twice the time with ample memory. A CSV file's total missed it in the latest run, and a concatenation and a count of
words in an earlier one. On an idle machine, before the later sinks, files and sorts took
1.4 to 1.8 times as long, a join 2.3 and a concatenation 2.2.

- A join's batches cost pandas' fixed overhead, about 10 ms each.
- A concatenation's parts are spilled, and then spooled again, since the whole's types must be known
  before the first row is written.
- A group-by's rows are dealt twice, by key and then back into pandas' order, and are grouped twice: once to number the keys.
- A stored part that can't stay in memory is read whole and paged, before its batches are taken.
- A Parquet row group of a million rows is made whole, as Dask's files have those. Under a cap of 512 MiB its writer may be paged.
  Writing `drop_duplicates(split_out=1)` of 1 GB with 384 MiB took 223 s on crowded cores, of which paging that task cost 106.
  It also started again twice. The answer was right, and took Dask's synchronous scheduler 32 s with no cap.
- A total of floats needs its whole column, since pandas does not show its compensation.
- A stored result and a user's function need their whole partition, and are paged.
- A gather to disk has one read and one write under way.

## The rules in detail

### What is left whole

| Source | It is left whole if |
|---|---|
| A Parquet file | It is read with `filesystem="arrow"`, `aggregate_files`, custom `read` options or a named range as its index. Also if Arrow's floats are read with filters, or from several files at once, and mostly if a categorical column is stored with no dictionary. A remote file is looked at only if it is on S3, and over 1/33 of the cap |
| A CSV file, compressed or not, or one block of one | It needs Python's parser or `converters`, or its parts would be inferred as types that can't be joined exactly, such as numbers and text |
| A file of JSON lines | It has a `blocksize`, or another `engine` |
| A merge, of a small table or of two shuffled sides | See below |
| `explode` | Its batches differ in their types |
| `str.split` and `str.findall`, whatever made their text | The text takes under 1/20 of the cap |
| The first step of `pivot_table` | A key is missing, or the index is categories or objects. Also if floats are added, and only some of the table's rows have their cells in order |
| A shuffle's output | Its sources differ in their types, its labels are evenly spaced, or it [follows Dask's stages](exchange.md#rechunks-and-slower-cases) |
| `repartition` to fewer partitions, and each later step of a group-by | It has Arrow's floats, and is not written to Parquet. Its inputs are otherwise loaded one at a time |

The steps, and the types that each may look at, are [in one table](exact-operations.md). A step whose types vary from batch to batch runs on the whole instead. So does any function of
your own, since it may look at all of its partition.

| Sink | What must fit in memory, or else is paged |
|---|---|
| `to_parquet` | One row group. With `partition_on`, the rows of one folder, or all if a key is categories or objects |
| `to_csv` | A batch, unless the index has several levels |
| A shuffle: of a merge, a sort, `set_index` or `drop_duplicates` | A batch. See below |
| `repartition` to at least twice as many partitions | One of those, three times |
| `repartition` to fewer partitions, if steps follow it, and a tree's branches | A batch, and the stored part if it fits |
| `head`, `len`, `nlargest` by one key, and a column's `count` or `value_counts` | The rows that are wanted, or the distinct values |
| A total, or the first step of a group-by | One column at a time, 9 bytes a row for the groups, and [all of their keys and totals](bugs/one-partitions-groups-must-fit.md). A sum of floats is exact only if pandas sees all of its column |
| A sort by several keys, or by text | A tenth of the cap |
| A sort by one other key | That key, and 8 bytes a row. The order of its ties depends on all of the rows |
| `drop_duplicates`, `unique`, `nunique`, `value_counts`, and the later steps of a group-by | A tenth of the cap, and a byte a row. Keys that are objects are left whole, and so are a group-by's categories and missing keys |
| Anything else, such as `persist`, `map_partitions` or `groupby.transform` | What the steps have left, once |

Batches wait in nameless files in the spill folder, which bypass the page cache. A sort or a group-by
takes up to three times its partition there. These files count towards `spill_limit`. A task that
alone would pass it moves to a larger worker, or fails with `TaskMemoryError`. If the disk fills, or
others have taken the rest of the limit, the task is treated as one that [has no room](../docs/reference/promises.md).

A large source is cut for its outputs a batch at a time, and its block is streamed to memory or disk.
The source is made whole instead if:

- it has unknown categories, or a column that [travels as a pickle](../docs/reference/memory.md#shuffles), such as lists;
- its keys are objects, or in a sort, categories or Arrow's floats;
- its labels are evenly spaced and its rows are in their outputs' order already; or
- it is shuffled to fewer partitions, or is a merge's large side that passes through a sieve.

If one side is small, the other is merged with it a slice at a time. If both are large, both are dealt
into buckets by their keys. That needs an inner, left or right merge on columns of the same types.

Dask merges a frame of one partition with each of the other side's. If that one is a large file, it is
read once and stored as its batches. With many tasks it is quicker to `repartition` the file first.

A merge is left whole if:

- the large side's partitions differ in their types;
- both sides use levels of their indexes as keys, or a whole `MultiIndex` is the key;
- the index labels that the rows keep are evenly spaced;
- the keys are integers past 2⁵³ on one side and floats on the other;
- a key is -0.0, and is Arrow's or differs in type from the other side's;
- the keys' types differ in a right or outer merge, or in one with an index, unless both are
  numbers, times, durations or strings; or
- Dask broadcasts a side that has several partitions.

A join of two indexes is sliced only if they have the same type, that type is not intervals or objects
other than dates, no label is -0.0, and a merged label is repeated. An outer join also needs rows on
both sides, and no missing label on the large one.

A chunk that takes over a third of a slot's memory is never made, if all that is wanted of it is a
rechunk into smaller ones, or a quantile, median, `argmin` or `argmax` along some axes. It is read in
smaller chunks instead, as `open_mfdataset(...).chunk(time=10)` needs. The client does this as it
builds the graph, so it must have workers by then, and `array.query-planning` must be off. It looks back through `from_array`,
`concatenate`, `transpose`, `astype`, `rechunk` and arithmetic.

### What it costs

`python -m benchmarks.oversize --at-once 2` runs jobs of four times the cap on two workers of one slot
and 512 MiB, and on the same with 32 times the memory. DuckDB has two threads and 1 GiB. These are
seconds, from one run on four cores of a shared AMD EPYC machine at a load of about 30, so each may be
out by a factor of two. Dask's column is from an earlier run, in which it was given 75 s.

| Job | Slackwater | Ample memory | Times as long | Dask | DuckDB |
|---|---|---|---|---|---|
| A gzip CSV file, then a group-by | 29.9 | 11.3 | 2.6 | Fails | 6.8 |
| A Parquet file, filtered and written | 10.2 | 11.2 | 0.9 | Fails | 4.2 |
| A join that grows 40 times, filtered and written | 2.5 | 3.2 | 0.8 | Fails | 0.5 |
| A sort where one key has 90% of the rows | 26.1 | 19.7 | 1.3 | No answer | 12.4 |
| A group-by of three keys, written | 28.5 | 21.9 | 1.3 | No answer | 11.9 |
| Many partitions, written as one file | 15.5 | 11.5 | 1.3 | Fails | 3.9 |
| `set_index` of two gzip CSV files, written | 22.2 | 19.6 | 1.1 | Fails | 16.6 |
| Words, split and counted | 11.4 | 7.2 | 1.6 | No answer | 0.3 |
| A sparse `pivot_table` | 5.6 | 6.2 | 0.9 | Fails | Under 0.1 |
| A user's function, which is paged | 24.1 | 7.9 | 3.0 | Fails | 0.4 |

The CSV file took 1.2 times as long on an idle machine, and [was probably read twice here](#a-file-that-is-read-twice). The function takes 2.9 s with ample
memory on an idle machine, against which 24 s would be eight times: [its disk alone needs four](paging.md#the-bytes-that-move).

At ten times the cap the group-by gave no answer in 140 s, and then took 148 s, both at a load of 65 to 75 and with other jobs on its cores.
Against a run of a fifth of the size, it took 5.5 times the CPU and wrote 5.4 times the bytes. The Parquet file took 46 s, as busily.

Jobs that fit (`--times 1 --systems ample`), in seconds, taking turns with the last release at that load. The spread hides any change:

| | Group-by | Parquet | Join |
|---|---|---|---|
| The last release | 20.0, 9.7, 11.5 | 5.4, 3.8 | 1.4, 0.9 |
| Now | 10.7, 12.9, 9.5 | 3.7, 4.4, 5.6 | 1.5, 1.2 |

Before parts were stored as batches, on an idle machine of 32 cores, with up to six jobs at once on one disk, one run gave:

| | CSV | Parquet | Join | Sort | Group-by | One file | `set_index` | Words | Pivot | Function |
|---|---|---|---|---|---|---|---|---|---|---|
| Slackwater | 20.5 | 12.2 | 3.7 | 25.3 | 53.9 | 21.3 | 25.3 | 14.3 | 9.2 | Over 35 |
| Ample memory | 16.5 | 15.4 | 4.7 | 16.7 | 16.9 | 13.1 | 19.2 | 9.2 | 7.9 | 2.9 |

DuckDB's last two queries never make the large table. With `--times 4 10` on an idle machine, the first
three jobs took 2.1 to 2.4 times as long at ten times the cap as at four.
