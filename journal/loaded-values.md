# Work that Dask's threads did once, and our processes did again

Five kinds of job lost to Dask, because something that was loaded did not last from task to task.
Seconds, in single runs on four cores of a busy machine:

| Job | Before | Now | Dask |
|---|---|---|---|
| 150 look-ups in a persisted text index | 22.4 | 5.5 | 5.8 to 7.1 |
| 15 queries on a persisted frame of objects; the last of them | 9.8; 0.52 | 4.8; 0.07 | 3.7; 0.19 |
| The same on a bag of dicts | 2.4; 0.21 | 1.9; 0.10 | 2.9; 0.21 |
| 100 tasks that miss in a hot `defaultdict`, with input on S3 | 15.3 | 0.8 | 0.8 |
| 196 blocks that share a cftime calendar | 9.7 | 3.4 | 5.5 |
| 200 tasks on 700 MiB that is cached on `get_worker()` | 16.8, with 22 loads | 8.5, with 4 | 7.2 |
| 200 batches through an ONNX session of one thread | 8.1 | 2.7 | 2.4 |
| 400 reads at 100 ms a request, on 64 slots and 2 GiB | Not timed | 10.1 to 11.2 | 10.3 |

We looked for one new mechanism, and found that [the old pair](hot-values.md) serves: a watch says
whether a value has changed, and a fork shares it. Each row needed a rule for when to use them.

## Threads

Several tasks as threads of one process would cover the last three rows. They were not built.

- A task is stopped by killing its process, which would end its neighbours.
- Memory, effects and leases are counted for a process. So are a script's classes.
- Tasks that share a value would race. On Python 3.12 even readers of one SQLite connection get wrong
  rows (CPython's gh-118172).

Many slots lost because each imported s3fs, for 26 MiB and 0.5 s. With that shared, a slot takes 35 MiB,
and 0.2 s to build its S3 client, so about 53 fit in 2 GiB. To go further, try loading botocore's JSON
in the template. Threads would pay only past a few hundred slots, and then only for Dask's own readers,
which can be killed and run again together.

## Persisted partitions

| Option | Outcome |
|---|---|
| Keep every held input | Not built. Watching a partition costs more than loading it, and most futures are taken once |
| A holder for each | Not built. A query would need a fork for each partition |
| Each process decides for itself | Not built. All would come to hold all partitions |
| **A process reports what was costly, and the worker sends later tasks to the one that keeps it** | Built |

An index takes 190 ms to build, so building each twice would still have lost to Dask. One report
therefore covers its client's other partitions.

Short runs of queries gain nothing. Keeping a bag of dataclasses pays only from about the fifth query,
and five take 1.6 s against Dask's 1.0.

## Values that tasks change

| Option | Outcome |
|---|---|
| Put the written pages back | Not built. A dict's old table may have been freed, and counts of references would be wrong |
| The holder imports what its forks had to | Built, for what can't be undone. Each fork still builds its own S3 client |
| **List what each dict and list held, and put that back** | Built. It costs 8 bytes an item and a pass over all, so it begins only once tasks have changed the value |

A task may prepare a model and cache it in a global. Undoing that would hand the next task a model that
is cached but unprepared. So nothing is undone if any member has gained a reference. A holder's objects
are immortal from Python 3.12 on, and have no counts, which is why the value is loaded once more.
Nor is anything undone within a task, as a later step may have been handed the changed value.

The first version told the new holder only what a fork had imported for itself. But the old holder had
had `dask.array` and the new one did not, so the calendar went from 10 s to over 45.

A cftime date can't be assigned to, but it caches its weekday and pickles that. So it is watched, and not
taken for a constant, or a result's bytes would depend on earlier tasks.

## Results that can't be pickled

| Option | Outcome |
|---|---|
| A proxy in each slot | Not built. It fails `isinstance`, and cursors and streams would need proxies too |
| Run its maker in each slot | Not built. That repeats the maker's effects |
| **Fork its process, for tasks that are seen only to read** | Built |

SQLAlchemy's engines had twins at first, and [lost their connections' settings](bugs/settings-are-lost-in-twins.md).

Each twin first built its ONNX session with a thread for each core, and the job took 9.8 s. With one
thread it took 2.8, where Dask's one session of many threads took 4.5.
