# What a name does not cover is not kept

## The problem

The cache named a task by its pickle, and by the versions of whichever strings in that looked like
paths. Independent tests got an old answer in over a dozen ways: a path in a record array, in a
polars scan or in set-up, a computed path, a variable called `piece`. Each fix had added another kind
of container to the search, and no search can find a path that the task works out.

## The rule

The search stays, but only to gain hits. The client sends each task its *cover*: a digest of each
path that its name has, with that path's version. The task's process lists what the task looks at,
and compares the two as it ends. If anything is missing, the scheduler withdraws that task and all
that follows it. So a wrong guess costs time.

| Looked at | Seen by | Covered if |
|---|---|---|
| A file, opened or only asked about | The gate | Its inode, size and times are the name's |
| A folder's listing | The gate | The folder is in the name, and nothing on the way has changed since |
| An absent path | The gate | The nearest folder above it is the one that the client saw |
| An object or a web page | Hooks in botocore, Arrow, fsspec and two HTTP clients | The name has its URL, or a folder above |
| One of the user's modules | The import | Its package's source, as it runs, is the client's |

## Options

| Option | Outcome |
|---|---|
| More kinds of container | Never complete |
| The gate's list of opened files, which was there already | It lacks listings, empty and absent files, and it resolves links, so `latest -> v2` passes for a covered `v2`. It is still used for what libraries open on import |
| Compare paths only | A file that changes between the submission and the task is kept under its old version, and a link that is moved back finds it. A laptop would also take the workers' file for an absent one |
| Record what was read, and have the next client check it | It would hit on computed paths too, but needs a new stored format. Not built |
| Compare in the scheduler | It would have to hold each cover and hear each path. In the payload, a cover needs no change to the state folder |
| Journal each withdrawal | A report may be lost with the scheduler. Trusting only what the store's rows have is simpler, and errs towards a miss |

## What we had not foreseen

- **A process remembers.** With `lru_cache` on a loader, only the first task reads the model. So an
  uncovered read leaves a doubt in its process. A later task gets a new process, unless it would only
  load the same again, in which case it is not kept. Set-up's reads are remembered likewise.
  Our guesses at which reads to remember failed, and [one rule](a-process-remembers.md) replaced them.
- **A running task is shared.** It may have read its file before the second submission changed that.
  So an uncovered run that was shared is run once more, unless it had side effects.
- **Libraries look around.** Of 42 ordinary jobs that ran, 10 were not kept or named at first. Two were
  our own searches of a result's strings. SQLite looks for its journal, Numba for its settings and
  polars for its spill folder. Those are now covered or left out. `read_hdf` and joblib's processes
  are still not kept, as a new Python lists its import path. Zarr on S3 had no name before, either.
- **All of `/usr` and `/etc` can't be left out.** Containers keep code and settings there.

## Costs

On four cores of a busy machine, with the best of three runs, three times over:

| Work | Before | After |
|---|---|---|
| 30,000 uncached calls | 1.52 to 1.62 s | 1.59 to 1.87 s |
| 10,000 cached calls that read nothing | 0.73 to 0.95 s | 1.10 to 1.27 s |
| 5,000 cached calls that each read a file | 0.56 to 0.64 s | 1.59 to 1.84 s |

Anyone's upload now changes everyone's names. A task that calls a web service by `GET` is not kept.
A cached submission waits 10 ms if one of its files is younger than that. Results that the last
release cached are not found, and expire as usual. No stored format has changed.
