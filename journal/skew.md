# Skewed joins, and lookup tables

Slices have since become one source of [batches](batches.md), and their mapped files are gone.

## One key fails a join

All rows with one key meet in one output. A merge held that output three times: as its gathered
section, as a frame, and merged. In a left join of 2.7 GiB on four workers of 640 MiB, a placeholder
key with 15% of the rows made a section of 349 MiB, and the job failed.

| Option | |
|---|---|
| Spread a heavy key over the outputs, and copy its matches to all | Has no limit, and shares the work out. But rows change partitions and order, and one side must wait until the other's keys are counted, in every join. Not built |
| Have the scheduler cut a large output into several tasks | Has no limit either, but the client's graph fixes the tasks before any size is known. Not built |
| **Slice inside the merge's task** | Needs no message and no task, and keeps Dask's partitions. The section must fit one worker |

A merge gets its sides unopened. If it would take more than 60% of the cap, and one side has at least
four times the other's rows, that side becomes frames a slice at a time.

- Where pandas follows the large side's order, each slice is merged with the whole other side.
- Otherwise the other side is first merged with the large one's distinct keys, which shows the order.
  Each heavy key, and each run of light ones, then takes one pass over the slices.
- A row that matches nothing turns a column of integers into floats. If a later slice widens a type,
  the run starts again with it.

Slicing the merge alone would not have saved that job, whose merged partition does not fit beside its
section. So the row-wise operations after a merge are part of its task and run on each slice. One
whose types vary between slices is run on the whole. So is one that takes a function or an array,
changes labels, aligns rows with others, is a power, or is a second filter.

### Totals must keep their last digits

The first version also totalled each slice. That added floats in another order than Dask's, so an
answer depended on a worker's cap. Its test used whole numbers, which hid that.

| Option | |
|---|---|
| Total by slices only integers, counts, least and greatest | A second mechanism, and no help to the job above, which sums floats |
| Carry a running sum between slices | pandas compensates its sums, and doesn't show the compensation |
| Put the rows together, and call Dask's function | Exact, but the job's rows don't fit beside their section |
| The same for one column at a time, with the keys | The job still failed, needing 615 MiB or more: pandas takes several arrays of 47 MiB to number the groups |
| The same, with the groups numbered slice by slice | Held in one run of four: pandas still widens the numbers, to 47 MiB |
| The same, with the largest group last and numbered 0 | Its numbers were meant to be pages that are never written, but in some runs they took 25 MiB. The task peaked within a few MiB of what the worker had, and 3 runs of 6 failed |
| **The same, with the numbers and the column in mapped files** | Neither counts against the cap, and no row is moved |

I assumed that a group's sum depends only on its own rows' order. The comparison showed otherwise:
pandas 3.1 adds pairwise if the rows are sorted by group and their block has no NaN, and else
compensates.

Each batch of columns costs another pass of the merge, and what pandas allocates for it must fit
beside the section. A user's own aggregation takes its input whole. Two cases depend on
which columns share a block, and so are not sliced: several short integer columns of one type, which
pandas widens together, and sorted groups where only some float columns have a NaN.

`tests/exchange/test_skew.py` compares results with those of Dask's own tasks, bit for bit.

Single runs on a busy machine; all but the first row are from when slices were totalled. The Zipf join has 40 million rows, of which a quarter have one key: a
section of 420 MiB, on two workers of 1 GiB.

| | Before | After |
|---|---|---|
| The left join, then a group-by | Fails | 18 s (12 s when slices were totalled) |
| Zipf, inner, then a group-by | Fails | 20 s |
| Zipf, outer, with the large side on the right | Fails | 24 s |
| Zipf, then `persist`, `to_parquet` or `map_partitions` | Fails | Failed then: see the next section |
| No skew, 200 partitions: workers' CPU seconds, median of three | 9.6 | 9.6 |
| No skew, 600 tiny partitions: likewise | 24.5 | 24.8 |

The first version looked for merges inside Dask's fused expressions, and did nothing on a cluster,
where `compute` doesn't use Dask's fusion. Both forms are handled now.

### A partition that is taken whole

`persist`, `map_partitions` and `to_parquet` need the merged partition as one frame, and that did not
fit beside the section.

| Option | |
|---|---|
| Call the user's function on each slice | Not exact: it may look at the whole partition |
| Let go of the section before the frame is built | The frame must still fit. Not built |
| **Put the frame together in mapped files** (`task/scratch.py`) | The same values and blocks. The kernel can write those pages out, so they count against no cap |

20 million rows on two workers of 640 MiB, in seconds; single runs on a busy machine. The placeholder
has 30% of the rows, in a section of 347 MiB.

| | Placeholder, before | Placeholder, after | Zipf, after |
|---|---|---|---|
| `persist`, then a sum | Fails | 13 | 16 |
| `map_partitions` | Fails | 5 | 6 |
| `to_parquet` | Fails | Fails, needing 627 MiB or more | 11 |

In that one case, what the writer allocated did not fit beside the section, which nothing needed
any more. A task already told its worker when its last step no longer referred to its inputs, but a
cycle of references kept the section alive.

| Option | |
|---|---|
| Break the cycle | Cures `to_parquet` (28 s). But a step between the merge and the last one still runs beside the section, and so does whatever Dask has fused into the merge's own step, as it does for `persist` and `to_csv` |
| Write the file a slice at a time | A rule for each format, and other row groups than Dask's. Not built |
| **The merge releases its sections once it has read them, and tells the worker at once** | The callers hold only a released view. A merge that is not sliced gains the same room |

`to_parquet`, `to_csv`, `to_orc` and `to_dask_array` now finish that job. Columns of categories and
nullable numbers go to files too. What a function allocates itself must still fit the cap, and the
error names the skew: `to_json` builds one string of the partition, and `partition_on` copies it.

### Outputs must have Dask's blocks

An exchange gave each column a block of its own. So after any shuffle, sort or merge, sliced or not,
sums and means of sorted groups differed from Dask's in their last digits, if one float column had a
NaN and another in its block had none.

| Option | |
|---|---|
| One block for each type | Wrong for columns that were assigned, or are not neighbours |
| Make the blocks part of a source's form, and replay Dask's steps | A surveyed output is slower and is never sliced, so this is only for unlike sources |
| **Each piece says which columns of numbers share a block** | A few bytes a piece, and one more copy of those columns, made one at a time. Opening 2 million rows with eight such columns takes 59 ms of CPU instead of 29, and peaks at 169 MiB instead of 153 (276 until the heap was trimmed after each column) |

Of 264 random cases, 6 still differed. All had sources whose blocks were unlike, and Dask
concatenated more than once: in stages, or to get fewer partitions first. A source with no rows in
an output can then split its blocks. So a note's form now includes its blocks, and unlike ones are
replayed as differing types are.

Integers' blocks are kept too. Without them, groups' sums of `int8` columns had other types than
Dask's, and integers that became floats had other last digits. Leaving out only 64-bit integers would
save their copy, but a division after the shuffle then differed.

Of 80 random shuffles with two keys in each source, 4 still differed. Their sources were alike, an
output had one source, and a block's columns were not neighbours. Dask had joined those rows to other
outputs' on the way, which splits such a block.

| Option | |
|---|---|
| Replay them | Would stop most large merges from being sliced, since such blocks are common |
| Always split | Wrong where the source really was alone, as with sorted data |
| **The survey lists the sources that are alone in every node on a path** | Counted from the notes' reaches, a level at a time. With unsorted data none is left after the first stage, so the list is empty and the count ends there |

Comparing totals found such differences only by luck. The differential test now compares the blocks
themselves, and 7 of its 40 seeds failed before the cure. That also showed that booleans, times and
objects lost their blocks, and so did the totals of a sliced merge. All keep them now.

The extra copy is gone too: a column's pieces are joined straight into its row of the block.

Blocks always come out in C order, where Dask keeps a source's Fortran order. That is a matter of
strides, like the gaps that storing closes, and is the same on every cluster.

**Three later faults.** The estimate gave each column of the small side 8 bytes, so a key that repeated
200 characters failed at 1.2 and 2.4 million rows, and passed at more. Counting text once still failed
at 1.2, and counting the mean twice failed where the heavy key's was the longest. The longest now
counts twice. The smaller slices then showed two layouts unlike pandas': a widened
slice had lost its blocks, and a slice with no rows left by a filter had not been counted. One size of
slice in the differential test had hidden both.

## An index was hashed in every task

A frame of numbers loads in no time, so each task mapped it afresh. But pandas builds an index's hash
table on the first look-up, and keeps it in the object. Such a frame is now
[kept loaded](hot-values.md) like any costly value, whose holder builds the table before it forks.

Waiting to see a task build the table would be more exact, but each slot would build it once, and
then the holder again. So the index decides: it is long, is no range, and is unsorted or hot. A frame
that no task looks anything up in pays one copy and one hash table on each worker.

That price showed in TPC-H's Q14, which took 1.68 s against 1.07 on version 0.2. It broadcasts
partitions that Dask joined from several files, whose row numbers start again in each file and so
are unsorted. Copying and watching them took 11% of the task processes' samples. Nameless integers
that repeat are now taken for row numbers.

120 tasks of 20,000 look-ups on four slots, in two runs each on a busy machine:

| | Before | After | Dask |
|---|---|---|---|
| 5 million integers: tasks that built the table | 120 | 0 | 4 |
| Seconds in all | 16.7 (one run) | 1.5, 1.6 | 1.3, 1.8 |
| 20 million integers | | 6.6, 8.4 | 5.4, 8.0 |
| 2 million strings | | 6.8, 7.6 | 12.6, 14.9 |
