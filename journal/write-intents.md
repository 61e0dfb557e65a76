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

## The cost

48 Parquet files of 100,000 rows, on two workers, to the tests' S3 server on loopback. Each figure is the median
of five, from two alternating rounds. The machine was busy, so only the requests are exact.

| The write | Seconds before | After | Requests before | After |
|---|---|---|---|---|
| To a disk | 1.47, 1.38 | 1.27, 1.23 | | |
| To a new folder | 1.61, 1.45 | 1.29, 1.46 | 49 | 51 |
| The same, with `partition_on` | 10.5, 10.3 | 10.5, 11.9 | 433 | 435 |
| Over the same files | 1.79, 1.76 | 1.85, 1.96 | 49 | 99 |
| New CSV files of 5,000 rows | 0.89, 1.04 | 1.11, 1.40 | 49 | 145 |

CSV pays most, since s3fs takes two requests to find that an object is missing.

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

## The rules in detail

### Limits

| Case | What happens |
|---|---|
| A file is replaced | It keeps its mode and any symbolic links to it, but not its owner or hard links |
| The target is a pipe, SFTP, or a folder that you can't write to or rename in | It is written in place, and can be left incomplete |
| Two jobs append to one file | They take turns. On S3 that holds only within one cluster |
| A killed task leaves half a row, and another program appends after it | The job fails, and names the file |
| A `method` passed to `to_sql` commits by itself, and its task is lost | The job fails, and names the partition |
| A `to_sql` task commits and is lost, and its partition comes out differently | The job fails, and names the partition |
| `to_parquet` has a `partition_on` column that differs from run to run | On a disk with extended attributes, a lost run's files are removed. Elsewhere the job fails before it repeats a row |
| A `method` writes through a connection of its own | The ledger does not cover that. Annotate the call `once` |
| An update in place reads before a `persist`, or builds its paths in your function | The job fails rather than update a file again. On a disk with extended attributes, and for Zarr through s3fs, it tells that by a signature on what it has read |
| Anywhere else, a writer is lost as it replaces a file or stores a block, and then has other data for it | That may be such an update, so the job fails. Zip and Avro files differ in every run. Write new files, or annotate the write `repeatable` if its job reads none of them |
| A function reads the very file that its task is to create, if that exists | Without a signature, a second run adds to the first one's output |
| Tasks read through `simplecache::`, `filecache::` or `blockcache::` | Each task asks the store for the file's version, so the store must answer. If a web server sends no `ETag`, a change that keeps the size is missed, as on one machine. A named cache still serves a file that has been removed. `blockcache::` with a `cache_storage` is refused |
