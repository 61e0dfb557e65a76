# What still loses to Dask

The aim was that no job is slower than on dask.distributed. Five small ones still are, and a sixth is level.
All figures are from four cores of a busy virtual machine, where one run can be off by a third.

| Job | Slackwater | Dask | The limit |
|---|---|---|---|
| A first nested job, s | 1.0 | 0.1 to 0.2 | Three imports of the client in turn, and a process for each waiting task |
| `queueing`, ms a round | 5.3 to 5.9 | 2.1 to 2.7 | Five round trips, each with a sync |
| `scatter` of 1,000 values, s | 0.80 to 1.14 | 0.42 to 0.48 | Every byte passes the scheduler's loop three times, and is written |
| `inverted-index`, s | 0.34 to 0.46 | 0.28 to 0.31 | Each search loads a whole index |
| Five questions of a persisted bag, on a new cluster, s | 1.4 to 1.8 | 1.3 to 1.4 | Imports, and two loads of each partition |
| `lookup` on four slots, s, one run | 20.9 | 20.1 | Its floor is 16.1 |

`records` on four slots took 6.5 s beside 7.5, in one run.

## A persisted bag

It has 1.2 million dataclasses in 24 partitions. Three changes took the mean of five alternating runs from 1.86 s to 1.44,
beside Dask's 1.21. That includes some unrelated work on other parts.

| Change | By itself |
|---|---|
| A local cluster's workers start beside its scheduler | From `LocalCluster()` to a first result on each of four workers, 1.15 to 1.22 s became 0.77 to 0.90. A first task had waited up to 0.18 s for its process |
| `Bag.map` of one bag is Python's `map` | Dask's iterator, with the function that it calls, had been 14% of a task process's samples |
| Loading an input sets off no garbage collection | A load of 12.9 ms takes 9.9 without one |

For the first, the cluster reserves the scheduler's port with a socket that is bound but doesn't listen. A
scheduler file would have overlapped only the workers' imports, since task processes start after it is read.

For the third, the young generation's threshold is raised by what the load made, until the first collection or the
step's end. A higher threshold for good would leave cycles that hold arrays uncollected for longer. Moving the objects
to the oldest generation would never free an input that has cycles, as they would not count towards a full collection.

| Tried | Outcome |
|---|---|
| Keep a partition from its first use | 1.31 s. But a worker can't tell a persisted partition from a future that is taken once, and keeping doubles the cost of that one use |
| Import Dask and NumPy before the clock starts | 1.32 s. The cluster starts that much later, so a script gains nothing |
| Never keep a partition | No faster. A question then takes 0.14 s and not 0.09, but keeping costs 0.19 s once, much of it for new pages |
| No stealing; no huge pages | Each within the noise. A stolen partition does get loaded on both of its holders |
| No collections during imports | Not built. They take 40 ms, and the objects would still be walked afterwards |

The native reader and writer have a flat profile, in which no function has 5%.

## An inverted index

An index is a dict of thousands of sets. Of the tasks' time, 41% loaded indexes, 24% was the user's functions, and 9% each
stored and hashed them. Dask does only the second. Milliseconds for one index:

| | Before | Now |
|---|---|---|
| Load: a set is built once, and from no list | 6.1 to 6.6 | 4.7 to 5.2 |
| The collection after a load | 1 to 2 | None |
| Its meaning: plain sets are listed natively | 8.5 to 10.7 | 4.1, in one run |

The job went from 1.5 to 1.8 times Dask's time, to 1.1 to 1.6. Keeping each index loaded was not built: a process uses
one two or three times, and watching costs about a load. Loading only the sets that are read would need a stand-in for the dict.

## A first nested job

| Seconds | Event |
|---|---|
| 0.29 | The first task has imported the client, with Dask and NumPy |
| 0.57 | So has its child, in the worker's other process. Forks that have it follow |
| 0.90 | So has the second worker, which had no such task before 0.59 |
| 1.03 | The answer |

With the client imported beforehand on both workers, the job takes 0.29 s, and later ones 0.1 to 0.2. Each waiting task needs a
process, which takes 10 to 25 ms to connect and 10 for its first submission. So importing ahead would still lose. It
would also cost every worker's memory, and come before set-up has set its variables. Leaving NumPy out of the
client would save an eighth of the import, and touch 28 modules.

## A lock and a queue

A round is five steps: acquire, put, take, keep and release. Each is on disk before it is answered. With the state folder in
memory a round takes 2.6 to 3.8 ms, against 4.9 to 5.9 on the disk. So it would not win even if syncs were free.

| Tried | Outcome |
|---|---|
| The scheduler [polls](one-task.md#polling) for these steps too | No faster in three pairs of runs on a crowded machine, at twice its CPU |
| Answer a take before it is on disk, as only the keep counts | Not built. It saves a tenth, and on a hung disk `get(timeout)` would then wait without end in its keep |

## Scatter

The disk takes the 200 MB in 0.1 s. The scheduler's loop spends 0.56 s of CPU on them: 0.31 outside the kernel, 0.17 sending and 0.03 receiving.
Its other threads spend 0.33.

| Tried | Seconds |
|---|---|
| Nothing | 0.70 to 0.95 |
| The state folder in memory | 0.54 to 0.76 |
| One copy on a worker, not two | 0.53 to 0.66 |
| Batches of 8 MiB, not 2 | 0.57 to 1.08 |
| All values stay in the scheduler's memory until they are fetched | 0.59 to 0.83 |

Neither of the first two wins, though each gives up a promise. To win, the client would have to send to the workers itself,
beside the scheduler. That was not built.

## One task

The aim was 1.2 ms. A trip takes 1.9 to 2.3, and 1.4 to 1.7 with the state folder in memory. The client spends 0.5 ms of CPU on it, the workers 0.55
and the task processes 0.35. Profiles of the client and the scheduler are still [flat](one-task.md#with-a-sync-on-the-path).

A sync that lengthens a file took 324 µs, and one that overwrites took 194. SQLite's log grows for a scheduler's first 1,000 commits, which
is all that `latency` makes. Filling the log beforehand would save a cluster 0.13 s in its whole life, so it was not built.
