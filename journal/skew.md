# Skewed joins, and lookup tables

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
section. So the row-wise operations after a merge, and the first step of a total or a group-by, are
part of its task and run on each slice. One whose types vary between slices is run on the whole.

Sums of floats are then added in another order than Dask's, and can differ in their last digits.
That is why a merge that fits is never sliced. `tests/exchange/test_skew.py` compares everything
else with Dask's own tasks.

Single runs on a busy machine. The Zipf join has 40 million rows, of which a quarter have one key: a
section of 420 MiB, on two workers of 1 GiB.

| | Before | After |
|---|---|---|
| The left join, then a group-by | Fails | 12 s |
| Zipf, inner, then a group-by | Fails | 20 s |
| Zipf, outer, with the large side on the right | Fails | 24 s |
| Zipf, then `persist`, `to_parquet` or `map_partitions` | Fails | Fails: they take the partition whole |
| No skew, 200 partitions: workers' CPU seconds, median of three | 9.6 | 9.6 |
| No skew, 600 tiny partitions: likewise | 24.5 | 24.8 |

The first version looked for merges inside Dask's fused expressions, and did nothing on a cluster,
where `compute` doesn't use Dask's fusion. Both forms are handled now.

## An index was hashed in every task

A frame of numbers loads in no time, so each task mapped it afresh. But pandas builds an index's hash
table on the first look-up, and keeps it in the object. Such a frame is now
[kept loaded](hot-values.md) like any costly value, whose holder builds the table before it forks.

Waiting to see a task build the table would be more exact, but each slot would build it once, and
then the holder again. So the index decides: it is long, is no range, and is unsorted or hot. A frame
that no task looks anything up in pays one copy and one hash table on each worker.

120 tasks of 20,000 look-ups on four slots, in two runs each on a busy machine:

| | Before | After | Dask |
|---|---|---|---|
| 5 million integers: tasks that built the table | 120 | 0 | 4 |
| Seconds in all | 16.7 (one run) | 1.5, 1.6 | 1.3, 1.8 |
| 20 million integers | | 6.6, 8.4 | 5.4, 8.0 |
| 2 million strings | | 6.8, 7.6 | 12.6, 14.9 |
