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
