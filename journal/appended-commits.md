# Appending commits

## The problem

A client hears of a result only once its checksum is on disk. That added about 1 ms to one task's
round trip, though a sync takes 0.2. And a `map` asked for a write at every report.

## Where to append

The plan was a log file of our own, written by a native thread. So first we timed one trip's six
rows in each kind of store, in turn, 1,500 times each. Medians in µs, on ext4 in a busy virtual machine:

| Store | Until durable | CPU | Until durable, after 1 ms asleep |
|---|---|---|---|
| SQLite as it was: four statements, and an index | 314 | 157 | 523 |
| The same as one statement, through a trigger | 304 | 146 | 507 |
| Six rows appended to a table with no index | 239 | 92 | 404 |
| One row overwritten in place | 223 | 82 | 388 |
| A plain file, filled beforehand, and `fdatasync` | 196 | 62 | 352 |
| The same with `O_DIRECT` and `O_DSYNC` | 189 | 59 | 342 |

We had guessed that SQLite cost several times what a plain file does. But its own log is an appended
file, and all that a file of ours could save over a table with no index is 50 µs. It would need its
own compaction on a full disk, its own rules for a torn tail, and a second file for backups to agree
with.

So a commit is one checksummed row of the table `tail`, in the same database. The commit that would
take that past 256 KiB files them all by name instead, and so does an idle half second, a close, or
any write to a disk that is failing. Large commits are therefore written once, and rows that are
replaced while in the tail are never filed.

Dropping the index altogether, and keeping rows' positions in memory, was rejected on paper: the
history alone can have 200,000 rows, and reading one shelf would read the whole file.

In the tail, each row of the history has a hash of its own, outside its commit's checksum. So a
damaged one is dropped, as it is once filed, and does not stop a scheduler from starting.

## The rest of the millisecond

`os.sched_yield` keeps the GIL in Python 3.11, so the polling loop held up the journal's thread.
Through libc it lets go. On a loaded machine, from the end of the deciding turn to the end of the
commit took 1.75 ms with the first and 0.95 with the second, in one run each. Whole trips there
varied too much to show either change.

What remains is a sync on a cold core and two wakings of a thread. Writing on the loop would save
those wakings, and a hung disk would then stop every lease.

## Fewer writes

While a job has over 100 tasks ready to run, and four for each slot, its finishes wait for the usual
50 ms write. The first version applied that to `result()` too. But a result waits for its batch's
latest checksum, so a loop over `as_completed` would have waited 50 ms for each. A request for
results now always gets its write at once.

## The result

`python -m benchmarks.compare latency tiny-tasks` on a quiet 32-core virtual machine, three runs each,
alternately. The later commit also has the native table, the board and a cheaper client, so little of
the gain is the journal's.

| | 55809a06 | e2d54353 | Frisky |
|---|---|---|---|
| One task, median ms | 3.67 to 4.26 | 3.19 to 3.48 | 0.65 to 0.83 |
| 100,000 empty tasks, s | 6.35 to 6.86 | 2.22 to 2.34 | 4.33 to 4.70 |

The aim of 1.2 ms is missed by far. In a trace of a 2.8 ms trip on a busy machine, the client took
0.5 ms, the worker and its slot 0.65, the scheduler's three turns 0.6, and the commit with its two
wakings 0.95. So a commit takes twice as long there as in the first table, and [a log that is still growing](what-still-loses.md#one-task) explains only part of that.
Even with a free commit the trip would take 1.8 ms.

A restart is not bound by the store. With 2 million futures and an inventory of a million,
`benchmarks/restart.py` takes 6.5 s of CPU and 1,050 MiB. Opening and reading the rows is 0.4 s of
that, building the records 3.8, and ending recovery 2.3.
