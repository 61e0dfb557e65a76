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

A cached `load("s3://bucket/key")` keeps its answer when the object is replaced.

| Option | Outcome |
|---|---|
| The client looks the URL up | Not built. The function may choose its own endpoint and credentials, in its code or from a worker's variables. The client would then send the bucket's name to a host that the user never meant, and might get another object's version. A web address may work only once, or never be opened |
| Such a task has no name, and misses | Not built. Eight clients that load one table by its URL would load it eight times again, which is what the cache is for. So would one that passes the version too, as no one can tell which argument that is |
| It is shared while in use, but not stored | Not built. A notebook that holds the old future would still get the old answer, and a versioned URL would be loaded every night |
| **It is looked up only through a file system that the task is sent** | Chosen. With `fsspec.open(url)`, the host and the credentials are the task's own. This came with Dask's readers, and now has a test and a place in the manual |

So a plain URL still gives an old answer, as a database's address does, and the manual says so.

## What a script's run leaves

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
  writers had written, which would be silent loss. The gate now logs what the script removes and
  rewrites, and the effects before that run again, as they did before. That would have undone most
  nights, which use `to_parquet(overwrite=True)`. So its removal is put off until a writer is new.

A task's own output changes the versions of the files that it names, so `append(log, row)` would
never match. The first version of each file is therefore noted. One that has only appeared, grown or
gone keeps that version, but only for tasks that had side effects. This errs in one case: a task
with side effects whose plain input was appended to by someone else between the runs is not repeated.
The first guess was that the gate's list of the files that a task read would make this exact. It would not:

- A task may read a ledger that a later task adds to. If it ran again it would be a new task with side
  effects, so the later one would run again too, and add its rows twice. What is needed is that *no*
  task wrote the file, and the gate lists no writes. A run that died has reported nothing.
- A task may read the grown input and add to a log of its own, which must not be repeated.

A refusal needs the same knowledge, or it would refuse every script that keeps a log. For now the run
names each such file in its output, and the bug stays open.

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
