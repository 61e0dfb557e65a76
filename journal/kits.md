# A job's variables and packages

## The problem

`upload_file` stopped at 4 MiB, since a file is a row of the journal and a message to every worker.
At 256 MiB and 2,000 workers that would be 500 GiB through the scheduler. Variables could be set
only by a plugin, which reaches all of a user's tasks.

## How a task names its kit

A field of `Options` would take every task off the native path. But each `Run` already has the version
of the uploaded files that its batch sees. A kit is stored as one more version, which only its own
batches name. So a task carries nothing new, and journalling, standbys, quotas and clearing up are
those of files.

## Moving the bytes

A package is cut into literals of 8 MiB, which the kit's row holds. Only the last way was built.

| Way to workers | Verdict |
|---|---|
| As inputs of each task | Broadcasts would carry them, but they would count against every task's memory, and be edges of every task |
| A task process fetches them with a client | A session for each worker, all reading from two holders |
| The worker streams them to disk, from a peer that the scheduler names | Needs 256 KiB at a time, and nothing of the state machines |

The scheduler serves two at once and a worker three. In the test's model, 2,000 workers on 1, 50 or
2,000 machines all have it within 12 rounds, for at most two copies from the scheduler and one into
each machine. That has not been run on real machines.

On four cores, with a folder of 255 MiB in 5,002 files and six workers capped at 96 MiB:

| What | Measured |
|---|---|
| Upload | 0.8 s |
| Until all six had imported it | 6.2 s; one had it from the scheduler |
| Growth of a worker's process, and of the scheduler's | At most 4 MiB, and 9 MiB |
| Another client's slowest answer meanwhile | 12 ms |
| A second block with the folder unchanged | 0.5 s, with its task |

With 200 MiB on its way, the task ended 1.5 s after its source was killed, 6.6 s after that was
stopped, and 2.9 s after the scheduler was killed. A stopped fetcher held up its neighbour for 9.6 s.

## Variables and processes

Setting `os.environ` around each task is not enough: a module that read a variable as it was imported
would pass it to the next job. A process could end itself on meeting other variables, as it does for a
hidden module, but then two jobs that take turns would start a process for every task. So the worker
keeps a process for each set, as it does for each holder. 100 calls on six workers took 0.20 s with no
variables, 0.47 s with one set, 0.49 s with two in turn, and 5.1 s with a set for each call.

Packages at first shared processes, which [was wrong](bugs/library-keeps-another-jobs-package.md).

## The rules in detail

### Variables and processes

A `client.job_environment` block applies to the work that this thread or coroutine submits in it,
directly or through joblib or a future's callback. It also reaches the programs that those tasks
start, and the tasks that they submit. No other job sees it. Blocks can be nested, and a task that
runs again gets what it had the first time.

Some modules are imported before the variables and packages take effect: those that plugins
imported, [shared libraries](process-tree.md#reuse-of-processes) such as NumPy, and those in a process that
keeps an [unpicklable input](../docs/reference/dask-compatibility.md#results-that-cant-be-pickled). If a module there has read an earlier job's variable, it is
imported again if it was uploaded or shipped. If it is installed, the task fails and names it.

A job's variables override the worker's and a plugin's. Plugins and `client.run` don't see them. Variables that
are read as a process starts are refused: `LD_*`, `MALLOC_*`, `PYTHONPATH`, and thread counts such
as `OMP_NUM_THREADS`. Set those where workers are started. `DASK_*` variables also reach the tasks'
`dask.config`.

### The import path

A script, its tasks and the Python programs that they start import from the first of these that has
the module:

1. The packages of `job_environment` blocks, from the innermost out, each in the order given.
2. What the client has uploaded, newest first.
3. A submitted script's own folder, its `--working-dir`, and each `--package`.
4. What the user's other clients have uploaded, newest first.
5. Installed modules.
6. Other users' uploads, newest first. Programs don't see their archives.

### Packages

| What is shipped | What tasks can import |
|---|---|
| A folder with `__init__.py` | That package |
| Any other folder | What is in it, including compiled modules |
| A `.py` file, or a `.zip`, `.egg` or `.whl` of pure Python | That module, or what is in the archive |

Any shipped file or folder is also in `get_worker().local_directory`, where you must not write to
it. A shipped package hides an installed one of the same name, but plays no part in matching.
Symbolic links are followed. `.git`, `__pycache__` and virtual environments are left out. See also
the [size limits](../docs/reference/limits.md#sizes).

| Stage | What happens |
|---|---|
| Upload | Once, until it changes. It counts towards the user's state quota, and survives a restart or a takeover |
| Distribution | A worker fetches it when a task first needs it, from another worker if it can. It leaves the scheduler about twice, and enters each machine once |
| On a worker | It takes twice its size in the spill folder, outside `spill_limit`. If the disk refuses it, tasks there wait for 30 s and then fail |
| Deletion | Seconds after no task or result needs it, and its client has closed or shipped another of that name |

### Uploaded files

An uploaded file of up to 4 MiB also reaches other clients' tasks. A task imports the version that existed when it
was submitted: its own client's, or else its user's, or else anyone's. Another user's file never
hides an installed module. A pure call runs again once its client has uploaded an edit.

If your file replaces a module that a plugin or a library has already imported, that acts like
Dask's reload, for your tasks alone. `rates.RATE` gives the new value, but a name that was taken
with `from rates import RATE` keeps the old one. An uploaded folder does not reach such code, nor
does a data file that it has read already.

Once any user has a token, an operator's `run` or `register_plugin` raises `RuntimeError` if that
operator's upload would replace an installed module that setup has imported. Make the call from a
client of another `name`. Everyone's plugins then always import the installed version. If such an
upload ran before the first token was made, token holders' tasks fail until the worker is restarted.
