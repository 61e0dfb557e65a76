# Tables that don't fit together

## The problem

Seven models of 32 MiB, each used on 200 blocks, made four workers of 256 MiB load 28 GiB. Tasks run in
key order, which takes every model for each block. A star join was worse off: its six merges were one
task, whose inputs never fitted.

## Grouping

| Option | Outcome |
|---|---|
| Evict the table that is needed last | Not built. In a cycle it still loads the excess for every block |
| Order the graph table by table in the client | Not built. Sizes aren't known there, and futures come in any order. Where tables fit, it would keep every block for nothing |
| Reorder the worker's own queue | Not built. It sees a few tasks |
| **Set tasks aside in the worker's backlog** | Chosen: `placement/grouping.py` |

A task is set aside if its table would take the worker's past 80% of its room, or has been seen to leave
its memory. The worker changes to another table when a slot is free and nothing else can run, or when
the waiting partitions pass their budget, or when [later work has long passed them](bugs/second-table-starves.md). So nothing changes while tables fit. Eviction needed no change:
the least recently used table is now the one that is needed last.

The budget is what memory leaves, or eight times the tables' size within a quarter of the disk. Spilling a
partition costs a write and a read for each set of tables that fits, which is about half as much as loading
all tables again for each memoryful of partitions.

Simulated, on four workers of 256 MiB, with tasks of 20 ms. Loads are all bytes copied or read back,
partitions included, over the tables' size on each worker. The first load counts.

| Work | Loads before | After | Seconds before | After |
|---|--:|--:|--:|--:|
| 7 tables of 40 MiB, 200 blocks of 0.5 | 31.0 | 1.2 | 34.7 | 7.8 |
| Submitted block by block | 31.0 | 1.2 | 28.5 | 7.7 |
| 2,000 blocks, tasks of 2 ms | 249 | 1.4 | 173 | 10.1 |
| 2 tables of 120 MiB | 50.0 | 1.4 | 28.6 | 3.3 |
| A chain through all seven | 13.1 | 1.6 | 15.5 | 7.7 |
| No disk | 32.5 | 1.2 | 11.4 | 7.5 |
| Blocks of 8 MiB, which spill | 34.4 | 4.2 | 33.8 | 8.2 |
| A chain of those | 18.0 | 6.0 | 20.8 | 9.9 |
| No disk, and 400 blocks of 4 MiB | 62.9 | 7.3 | 29.5 | 19.3 |
| Two clients, with seven tables each | 46.3 | 1.5 | 85.9 | 16.2 |
| 4 tables of 40 MiB, which fit | 0.8 | 0.8 | 4.3 | 4.3 |

With no disk, tables are loaded once for each memoryful of partitions, so no fixed bound holds. A chain
whose partitions spill writes each stage's results: 4,464 MiB in its row, against 896.
Of 19 scenarios of `benchmarks/placement.py`, only `hot-keys` changed: 2% longer, with 6% fewer bytes copied.

**What failed.** At first each change was to one table. Spilled partitions were then read back once for
each, and blocks of 8 MiB gave 6.2. A change now takes as many tables as fit, if partitions are spilling.
And hurried tasks were never set aside. On real workers, futures that were submitted block by block then
loaded each table again 11 to 14 times, against 0.2 to 0.4 now.

## Cutting chains

A chain ends before a step whose table would take the task's past 60% of a worker's cap. For dataframes,
`lookups/stages.py` does that in the plan, since Dask fuses them itself and an oversized partition must be
stored as batches. It cuts only where the partition's types are listed as exact.

Delayed calls were cut too at first, which [lost fields that a pickle leaves out](bugs/cut-chain-pickles-what-was-passed-on.md).
Their results' types don't show in a plan. A task could look at its result, and keep one of another type in its
process, but such values can't spill, and a whole stage's would wait there. That was not built.

Sizes must be guessed before anything runs. A pandas frame, a value in the graph and a Parquet or CSV file
show theirs. A task's result or a future does not, and no two of those share a task.

| Option for an unknown size | Outcome |
|---|---|
| Take it to be small | The thrash: 17 GiB read for 0.5 of tables |
| **Take it to be large** | Chosen. 0.9 GiB |
| Cut or join tasks in the scheduler, which knows | Not built. A step in a task has no key, so its result can't be stored, journalled or made again |
| Compute the tables first | Not built. `persist` and `compute` would block |

**It costs** a stored partition at each needless cut. Three merges with tiny tables from `from_map`, on 48
partitions of 500,000 rows and with no other work, took 1.01 to 1.06 s, against 0.75 to 0.78. 
A partition of 640 MB, under a cap of 512 MiB,
passed through two merges in 23 s against 17.

[Some steps are not cut](bugs/arrays-steps-keep-their-tables-together.md).
