# Write intents

## The problem

A writer that is lost between its commit and its report counts as unfinished, and starts again. Two
silent faults were left of that, both where files carry no signature that a reader is sure to see:

- An [update in place](bugs/unseen-update-applies-twice.md) reads its own output, and adds one twice.
- A [partitioned write](bugs/partitioned-parquet-repeats-rows.md) whose column differs between runs leaves its rows in two folders.

Both need one fact: what the lost run was about to commit. Any fix had to spare the ordinary night, which
reads one folder, writes a new one, and loses workers on the way.

## The design

The task sends a digest to the scheduler through its worker, and waits until that is on disk. The scheduler
keeps a task's first for each target, and says whether a later one is the same. If not, the task fails.

| The write | Its intent |
|---|---|
| To a disk with extended attributes, or Zarr through s3fs | None. Signatures serve |
| A file that is not there yet | None. One look at the folder settles that for a whole `to_parquet`; other writers look for each file |
| A file that is there, or any `to_parquet` of persisted rows | Its bytes, less the time in a gzip header |
| `partition_on` | The distinct values of those columns |
| Any other `store` | The block |

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Don't fuse the writer, and freeze its input once it is sent | Every partition is stored once more. And a column such as the time of loading fails the job after any lost worker, even in a new folder |
| Make such writers `once` | Writing over yesterday's files would survive no lost worker |
| Note each target's version at submission | Arrow gives only a size and whole seconds, which an update can leave as they were |
| Notes in the bucket | Arrow reads them as data, and a role that may not delete keeps them |
| List the dataset at the end, for files that no finished run claims | A listing of every year's partitions for each day's write, and another job's files look the same |
| An intent for every file, in place of signatures | One mechanism, but quick Zarr chunks on a disk would each wait for the scheduler's sync |

## What it can't tell

Other data need not come from an update. So a writer whose output differs in every run fails if it is lost
in the moment in which it replaces a file. That is loud, and `repeatable` lifts it.
