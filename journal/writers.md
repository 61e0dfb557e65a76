# Dask's writers, and marks on tasks

## The problem

A killed worker made `to_sql` report 6,000 rows where there were 4,000, and `to_csv(mode="a")` repeat
rows. A run that raised committed its cut upload to S3, where it read cleanly. The scheduler could
not tell a writer from any other task, and users had no way to tell it.

## Where a mark is kept

| Option | Outcome |
|---|---|
| The layer's annotation, as for `retries` | Dask drops it in `to_delayed`, `from_delayed`, `to_dataframe`, in a collection that is a call's argument, and from every dataframe. And a layer that is made inside the block from older tasks takes it on |
| A table of marked key names | Not built. Keys are renamed, and a pickled collection would lose it |
| A barrier expression around a dataframe's step | Not built. It can't tell where the step begins |
| **A wrapper around the task's function** | No optimiser drops a function. All 13 conversions in `tests/graph/test_marks.py` keep it |

Dask's own writers are known by their functions when the graph is compiled, so one that was built
before the client is still marked. Only a graph that has a writer or `apply`, or a process that has
a marked function, is searched task by task. Compiling 200,000 plain calls took 9.7 and 11.1 µs each,
beside 13.3 and 13.4 for 0.4, on a busy machine: the look at their functions is lost in the noise.

## Fusion

A chain ends at a writer and at a `once` task. The steps before a writer still join it, so no
partition is stored on its way out.

An unmarked call with an effect is harder, since the client can't see it. Not fusing `delayed` calls
at all would be right, and costs this, on two workers of two slots (seconds, two runs each):

| Job | Fused | Not fused |
|---|---|---|
| 4,000 chains of 4 trivial calls | 1.05, 1.37 | 3.97, 4.75 |
| One chain of 2,000 | 0.41, 0.52 | 2.42, 2.30 |
| 100 times: make 32 MB, add, sum | 0.46, 0.36 | 1.00, 0.77 |

So a chain ends only at a function that returns nothing, which can be there for no other reason
than its effect. With that, "clear a folder, then read" recovers from a lost worker, where it had
failed with `DataLost`. Other steps are covered by [resuming a chain](finished-work.md#inside-a-chain).

## Whole files

Each writer gets a *draft* in place of its file (`dask_compat/writing/drafts.py`).

| On a disk | Why not |
|---|---|
| fsspec's transactions | The draft is in `/tmp`, so the commit is a copy, and a killed run's is never removed |
| A hidden file with a random name | fsspec's `*` matches it, and finding leftovers lists the folder for each file |
| A hidden file with a fixed name | An older run would rename a later one's half |
| `O_TMPFILE` | NFS lacks it |
| **A hidden folder for each file** | Chosen. A commit removes the drafts that were there first, so an older run can't overwrite a later one |

That costs about 0.5 ms a file: 570 to 600 µs, beside 40 to 70 for a plain one. We first thought that
no reader would look into a hidden folder. `read_orc`, Arrow's Parquet reader and `**` all do, hence
`hiding.py`.

On S3 the upload is the draft. fsspec's `autocommit=False` would make three requests of a small
file's one, so only the `close` is held back. A discarded file must also be called closed, or the
garbage collector commits it.

## Commits that can be repeated

Each computation has a token. It is drawn by a task if the graph is lazy, so computing that twice
appends twice. Clearing up is a later task than the commit, which needs its notes until the
scheduler has recorded its end.

**SQL.** A ledger table for each write, so that none contend for its making or its removal.

- We first inserted the ledger's row before the partition's. A frozen worker then held SQLite's one
  write lock, and the other writers failed; in PostgreSQL it would have held its key against its own
  next run. Now the row comes last, and a run that loses the race rolls back.
- A `method` that commits would leave rows with no entry, so the driver's `commit` inserts it.
- Whether a ledger can be kept decides the tasks' marks, so one task tries it while the graph is built.
- Other databases stay `once`. MyISAM has no transactions and Redshift enforces no keys, and there a
  ledger would be wrong silently.

**CSV.** Parts are written side by side, and one task puts them together. That replaced 0.4's chain of
positioned writes, which showed half a file meanwhile and could not append. An append notes where it
starts, under a lock. We first had the next holder of the lock finish a dead job's append, but that
adds its rows to a file that the user has since started afresh. It now takes back a cut one.

**HDF5.** Noting the row count and cutting back to it would spare the copy, but a killed writer can
leave the whole file unreadable. So the file is copied, added to and renamed.

## Cost

Seconds, on two workers of two slots with other work on the machine; three alternating runs.

| Job | 0.4 | Now |
|---|---|---|
| `to_parquet`, 16 files of a million rows | 0.47, 0.45, 0.37 | 0.45, 0.50, 0.40 |
| `to_parquet`, 1,000 files of 100 rows | 1.97, 1.46, 1.29 | 2.61, 2.80, 1.94 |
| `to_csv`, 16 files of 50,000 rows | 0.51, 0.53, 0.37 | 0.57, 0.54, 0.50 |
| `to_csv`, 1,000 files of 100 rows | 1.56, 1.57, 0.68 | 1.64, 2.24, 1.52 |
| `to_csv`, 800,000 rows into one file | 1.79, 2.02, 1.33 | 0.58, 0.61, 0.63 |
| The same, appended | 2.01, 2.34, 1.56 | 0.56, 0.60, 0.49 |
| `to_hdf`, the same rows into a new file | 0.78, 0.68, 0.50 | 0.85, 0.83, 0.83 |
| `to_sql`, 160,000 rows in 16 partitions, SQLite | 1.30, 1.52, 0.86 | 1.01, 1.31, 1.09 |
| The same, PostgreSQL, `parallel=True` | 1.38, 1.42, 0.93 | 1.22, 1.11, 1.12 |

"Now" includes the scheduler's keeping of writers' results. Tiny files pay for that and for their
drafts; the two were not timed apart on a cluster.

In three runs of 70 s, 71 workers and schedulers were killed at random during 44 rounds of appends to
PostgreSQL, a CSV file, an S3 object, an HDF5 file and a Parquet folder, and of replacing an SQLite
table. Each had every row once, and nothing was left beside it.

## The rules in detail

### Each writer

A writer that is no longer needed, as after Ctrl-C or an error in another partition, is stopped as if
it were cancelled, unless it is `once`. [A later write waits](later-writes-wait.md) for its end. A
failed write waits up to 10 s for that too, and removes any parts or ledger, before it raises.

| Writer | How it writes |
|---|---|
| `to_csv` with `single_file=True` or `mode="a"` | Partitions are written in parallel next to the file, and one task joins them, so the data briefly takes twice its space. If a partition fails, the file stays as it was. A zip archive gets one member |
| `to_hdf` | The same. Unless `mode="w"`, the existing file is copied first. It fails if another process has the file open, or the disk has no room for the copy |
| `to_sql` on PostgreSQL and SQLite | Each partition is committed together with a row in a ledger table, `slackwater_ledger_…`, which is dropped at the end. A task first checks that the table can be created, even with `compute=False` |

These are `once`, besides those that the manual lists:

- `to_sql` to any other database, with `AUTOCOMMIT`, as a user who may not create tables, or where a
  publication would send the ledger to logical replicas. You can also annotate it `once` yourself,
  to have no ledger.
- `to_csv` that appends to a zip archive. Also one whose single file is a pipe, is in a folder that
  you may not write to, or is neither on a disk nor on S3.
- `store` or `to_zarr` of an array that was opened from the same target.

A `to_parquet` with `partition_on` keeps notes in such a folder until it has succeeded.
