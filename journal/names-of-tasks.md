# Naming tasks, for a script's next run and for a cache

## The problem

A script's worker froze for 7 s when 100 of its 120 tasks had ended. With `--restarts 1` the night
then took 240 runs. Eight clients that loaded one table of 400 MiB loaded it eight times. A night
that failed on its 19th file ran all 20 again. In each case the cluster had the work, under a key that
the next submission could not know: keys are a session's number and a counter.

## What names a task

| Option | Outcome |
|---|---|
| Dask's keys | Not built. A frame's token covers all its files, so one changed day renames every partition. An impure call's is random. A key that the user gives says nothing of the code |
| The place in the script's order, with the old session taken over | Not built. It serves no cache, and one `as_completed` loop changes the order |
| A walk of Dask's graph | Not built. It would need its own reading of folded layers, fused tasks, tangles and exchanges, and whatever it missed would give an old answer |
| **The encoded payload** | Chosen. It is what a worker runs, so nothing that is sent can be missed |

Payloads of equal tasks differ, and each difference had to be found by comparing two runs:

| Difference | What was done |
|---|---|
| A step's key | Left out |
| A subgraph is inline at its first use, and then compressed or a literal | All three have the digest of its steps |
| The first three tasks of a shape are encoded, and the rest cast from a mould | A cast has a list or a dict as it is. The first version did not look into those, **so only the first three files of a folder were watched**. A test passed, because it changed the second file. A script that ended in a `TypeError` showed it |
| A function's file, which is in another folder in each run | Functions are pickled once more for the name, without files and lines |
| Dask's tokens inside a pipeline's tasks, and the order of its inputs | Keys are numbered, and inputs are in order of use. Before that, a shuffle, a lookup and a merge all ran twice |
| A write's token, its notes' folder, and whether its target existed | Left out. Such a write's steps are taken over all together or not at all |
| cloudpickle's random name for a script's class | In a script it is derived from the job. Leaving it out would have been wrong: old results would load as instances of another class |
| The cluster's size, which decides a wide exchange's plan | A later run is told what the first was |

An independent check of 140 forms of input found paths that were not seen: in Arrow and NumPy
columns, under `~`, as bytes, as bare names, and folders in closures. They now are.

## A URL that is given to the user's own function

A cached `load("s3://bucket/key")` kept its answer when the object was replaced.

| Option | Outcome |
|---|---|
| The client looks the URL up | Not built. The function may choose its own endpoint and credentials, in its code or from a worker's variables. The client would then send the bucket's name to a host that the user never meant, and might get another object's version. A web address may work only once, or never be opened |
| **Such a task has no name, and misses** | Chosen, at the second look. Eight clients that load one table by its URL load it eight times again, and so does one that passes the version too. That was first thought too dear, but the report shows it and names the cure, and nothing shows an old answer |
| It is shared while in use, but not stored | Not built. A notebook that holds the old future would still get the old answer, and a versioned URL would be loaded every night |
| **It is looked up only through a file system that the task is sent** | Chosen too. With `fsspec.open(url)`, the host and the credentials are the task's own. This came with Dask's readers, and now has a test and a place in the manual |

## A dataframe's cached step

Dask keeps no annotation on a dataframe, so the step needs some other sign.

| Option | Outcome |
|---|---|
| An expression of ours around it | The first design. Any later choice of columns hits. But Dask plans differently around it, which [moved rows](bugs/cache-changes-the-order-of-rows.md) |
| The same, with the seed of a sort worked out without it | Not built. Alignment, and the number of files in a partition, would still differ |
| **A mark on its function** | Chosen. The plan is Dask's, so a filter or a choice of columns may move before the step, and another choice then misses. Steps that were fused with it become tasks again |

## What a script's run leaves

This was replaced: see [resuming scripts](resuming-scripts.md).

Keeping every result until the script ends would change its memory. Keeping a table of small values
would need new rules for `once`, for saved results and for second runs. So only the tasks' *records*
stay, and the next run wants the old keys. The usual rules then decide what runs: a kept result never
does, and a freed one has a fenced second run with its checksum compared. The results that were
still needed at the loss are held until the next run has passed them.

Three things that this alone got wrong:

- **A fetched value is freed,** and a `groupby` that returned 2 KB cost its whole stage again. Such
  values are now saved, up to 256 MiB.
- **A loop of `persist` and `wait`** would have recomputed every round. A freed result's future is
  now finished at once, and is held only when something takes it.
- **The script's own statements run again.** `shutil.rmtree(out)` removes what the skipped
  writers had written, which would be silent loss. The gate now reports what the script removes and
  rewrites, and the effects before that run again, as they did before. That would have undone most
  nights, which use `to_parquet(overwrite=True)`. So its removal is put off until a writer is new.

A task's own output changes the versions of the files that it names, so `append(log, row)` would
never match. The first version of each file is therefore noted, and a changed file keeps it if the
script's own tasks made the change. Three ways to know that were weighed:

| Option | Outcome |
|---|---|
| Take a file that has only appeared, grown or gone for the tasks' work, by a digest of its tail | Built first. An input that someone else added to gave an old answer. A task that rewrote yesterday's output ran again, with all that followed it |
| Go by the files that a task read | Not enough. A task may read a ledger that a later one adds to. If it ran again so would the later one, and add its rows twice |
| Have the gate list the files that each task changes | Chosen |

A task reports 8 bytes for each file, up to 4,096 files. The scheduler journals them only for a
script that may start again, and gives them all to its next run. That run then finds one of these:

| A changed file | The finished tasks with side effects that name it |
|---|---|
| A task wrote it | Are taken over |
| No task did, or the script itself has added to it | Run again |
| No task was seen to, but one has not ended, was killed, ran a static program, or changed too many files or one with several hard links | Can't be judged, so the submission raises |

A file that both a task and someone else changed counts as the task's. Its readers then keep what they
read at their turn, as they would have had the script never been lost.

## Recording a removal before it happens

This was replaced: see [resuming scripts](resuming-scripts.md).

| Option | Outcome |
|---|---|
| The driver reads the log every 0.1 s | Built first. A [loss in that time](bugs/late-removal-is-not-reported.md) gave a wrong answer |
| The script asks the scheduler, from an audit hook | Not built. It misses native code and programs, and would deadlock on the client's own loop |
| Every removal waits for the scheduler | Not built. A folder of 100,000 files would take as many round trips |
| **The remover asks its driver, which waits for the scheduler once after each submission** | Chosen |

The gate sends the path in one datagram, with a pipe for the answer. The rules are the driver's. It
answers at once for the script's own files, and when nothing has been submitted since the last record.
It answers in turn, so any removal may wait behind another thread's.

The driver has its own connection, so its word can overtake a submission. A task that arrived just
after it would then count as standing, whatever later removals did. So the script tells the driver each
batch's last key before it sends the batch, and the record covers those keys too.

The price is that a script with restarts pauses at such a removal while the scheduler is away. A removal
that then fails, or never happens, still counts.

| With `--restarts 1`, on four busy cores | Before, 3 runs | After, 9 runs |
|---|---|---|
| Removing a file | 29 to 34 µs | 130 to 390 µs |
| One `submit` | 0.6 to 0.9 ms | 1.0 to 2.4 ms, and once 6.4 ms |

The runs were not alternated, and six of the later ones shared their cores with other tests.

## Figures

| Case | Before | After |
|---|---|---|
| Runs of 120 tasks, with the script's worker frozen for 7 s | 240 | 121 |
| Loads of one table by eight clients | 8 | 1 |
| Tasks run by a cell that is run again, of 20 | 20 | 0 |
| Tasks run on the night after one file was mended, of 20 | 20 | 1 |

A night of three stages had 48 reads into a shuffle, 48 writes, 24 `once` tasks and 48 further reads.
Its script's worker, one of four, was killed at four moments, once together with the scheduler. Each
time the answer was right, and only 0, 4, 6 and 18 of the first reads ran again, for blocks that
the dead worker had held.

The costs below are single runs of `benchmarks/reuse.py` and its like, on four cores of a busy
machine, so they show only the order of things. Naming takes 16 µs for a task of a `map`, 36 µs for
an array's block and 48 µs for a Parquet partition.

| Client's CPU time to submit | Plain | Cached, all misses | Cached, all hits |
|---|---|---|---|
| 50,000 files | 1.8 s | 4.2 s | 3.9 s |
| 300,000 files | 18 s | 45 s | 36 s |

| A script that is never lost | `--restarts 0` | `--restarts 1` |
|---|---|---|
| A join | 7.3 s | 8.6 s |
| 20,000 tiny blocks | 16 s | 27 s |
| 30,000 empty tasks | 11.5 s | 19 s |
| 1,000 round trips | 21 s | 20 s |

The aim was a cost of under 3% for such a script. Tiny tasks miss that by far, and the join needs
measuring on a quiet machine. Nothing is named without restarts or `cache`.

## Not done

- Naming is Python, in the client. The mould caster could give digests as it fills the gaps.
- A restarted script writes a Zarr array again, since that is made by the script itself.
- Sharing a cache among users, and among processes for classes that are defined in a script.

## The rules in detail

### What a name covers

| Part | What counts |
|---|---|
| Code | Functions that are pickled by value, with their globals, closures and defaults, but not their files or lines |
| Arguments | All that is sent, and `workers`, `resources`, `once`, `repeatable` and the cache's lifetime |
| Inputs | The names of the tasks before it in its graph. A future counts as that very result |
| Files that Dask's readers open | Their sizes and times, or ETags. For a Zarr array, those of all its files |
| Other files | The same, for each path that the task is sent and that the client can see, in a function or a column too |
| Objects on S3 | The ETag of each that the task is sent as `fsspec.open(url)`, or as a URL together with its fsspec file system. In the second way a folder or a pattern counts too. A cached task with any other URL of a file always misses |
| Your modules | The source of each that the task names, and of those that they name, if it is not an installed package |
| Surroundings | The client's installed packages, the environment, `job_environment`, uploads, plugins, and its own calls of `client.run` |

Keys are left out. Equal tasks of one graph stay apart, so each still draws its own random numbers.

Beyond what [the manual](../docs/guides/caching.md) lists, a name does not see:

- A name with no slash in a column. One with no dot either counts only as a plain argument.
- A file that changes after the submission and before the task reads it.
- What is installed on workers beyond their [environment](../docs/guides/packages.md#versions), or a module
  that a worker imported from a shared disk before you edited it. Upload it instead.
- What another client has done through `client.run`.

### The cache

| Inside the block | What is cached |
|---|---|
| `submit` or `map` | Each call, unless it has `pure=False` |
| `compute` or `persist` | Each task of the graph, but for a shuffle's blocks |
| A step of a delayed value, an array or a bag | That step. Such a collection is not optimised, unless it is computed in the block too |
| `map_partitions`, `from_map`, `apply` or another dataframe method that takes your function | Its partitions, as Dask plans them: a later filter or choice of columns may move before it |

The annotation is your word that the task, and all before it in its graph, give the same result
again and need not run. Dask's writers, `once` tasks and all that follows them are never cached.
Steps that are fused have one result, the last. For a cached task, a folder or a pattern that it
is sent counts with all its files, up to 100,000.

A user keeps at most `cache_per_user` bytes, or their `--kept-quota` if that is less, and two
million results. The oldest go first, as they do once the user has a quarter of their state quota.
The records of a cached result's tasks stay with it, so it is recomputed if the store loses it.

Cancelling a cached task that another client uses only gives up your own future. A failure is shared
by those that were waiting for it, and the next submission runs the task again.

These always miss in another process: a class that is defined in the script or notebook, an xarray
dataset's locks, and a future that is not cached itself, such as a scattered value.

### A script that starts again

This was replaced: see [resuming scripts](resuming-scripts.md).

With [`--restarts`](../docs/guides/submitting.md), the scheduler keeps the records of a script's tasks until it ends.
The script's own statements run again from its first line. Each task that it submits is matched with
one of the same name and the same inputs from an earlier run: the first with the first, the second
with the second. No annotation is needed, and `pure=False` makes no difference.

| The earlier task | Then |
|---|---|
| Had finished, and its result was still needed | That result is used. It is held from the loss on |
| Had finished, with [side effects](../docs/reference/promises.md#how-side-effects-are-detected) or a result of up to 1 KiB | It does not run again |
| Had finished, and the script had fetched its value | The value is used. Up to 256 MiB of those are saved in the state folder, and any other is computed anew |
| Had finished, and its result had been freed | Its future is finished at once. It has a [second run](../docs/reference/promises.md#second-runs) only if the value is needed |
| Was running | It has 10 s to finish before the next run begins, or an hour if it is `once`. Otherwise it starts again |
| Had failed, or was cancelled | It is submitted anew, unless it is `once`, whose failure stands |

Finished tasks with side effects that are given a changed file are taken over if a task changed it. They run again if
none did, or if the script itself added to it. If a task that did not finish, ran a static program or changed over 4,096
files may have changed it, the submission raises `ClusterError`, and names the file.

So that nothing is missing, **tasks with side effects do run again** in these cases:

| The script | Which run again |
|---|---|
| Removes or renames a file that it did not make, deletes an object on S3, or changes a table through SQLAlchemy or psycopg2. `to_parquet(overwrite=True)` does not count, the first time that it writes a folder | All that were submitted before that, in any run |
| Sets or deletes a `Variable`, uses a `Queue`, clears an `Event`, has one of Dask's writers replace files that it has read, or reads two versions of a file that it made | The same |
| Rewrites a file that an earlier run left | Those that name that file or a folder above it, with side effects or without |
| Submits a task that no earlier run had, and that has side effects | All from then on, with or without. The output says so |

A finished `once` task does not: the submission [raises](bugs/restarted-script-repeats-a-once-task.md), unless
its code or its inputs differ, which makes it another call.

Nothing more is recorded once a script has had about two million tasks, or its user a quarter of
their state quota. Only the script's own process is recorded, and not the programs that it starts.
What those delete on S3 or in a database is not seen.

The script itself finds files as the earlier run left them, which may be further on than it is. So
`to_zarr` needs `overwrite=True`, and then writes all again. If
your own tasks wrote over a folder after Dask had last read it, that read raises in the next run.
