# One version of a module that is not shipped

## The problem

Dask's worker imports a module once. Ours has many task processes, which come and go, and each
imported the module from the disk. After an edit, one answer had rows from both versions, and
`restart` did not help.

## Options

| Option | Outcome |
|---|---|
| Raise in the client after a reload | It misses an edit with no reload, a module that only tasks import, and a script that is run again on a lasting cluster |
| Keep the first version until `restart`, as Dask does | Two workers can still differ for good, and one client's `restart` must not end others' processes |
| Ship the user's modules with every job | Exact, but it moves `__file__`, and gives each job processes of its own |
| Replace a process whenever a file has changed | An edit then reaches a job that is under way |
| **Run each module as it was at the task's submission** | Chosen |

Each run carries its age, so no two machines' clocks are compared, except a file server's and its
worker's. A worker keeps a copy of each version that it imports. A process looks at its modules' files
only for a task that was submitted since its last look, and gives way to a new one if any differs.

A first version also gave the copy to a task that had just written the module itself, or that called
`reload`. Those now get the file.

A second version served the last copy from before the submission. That was a guess: the file may have
changed twice, and a module that one task generates for the next came from the job before. Now a copy
is served only if it was seen to be current after the submission too, and otherwise the task fails.

| To see it | Outcome |
|---|---|
| Only as tasks begin | A job that waits has no task running, so any edit would fail it |
| Have the client send its versions | Exact, but it needs a stored format, and the client may lack the disk |
| **Also a thread of the worker's, every 0.2 s** | Chosen. It rests longer if it would take over 0.5% of a core |

A `.py` file that a task has changed gets a mark in the last six digits of its time, and is run as it
is. Unlike an extended attribute, that reaches other workers over NFS, and an edit removes it.

## Costs

One number in each run, and one `stat` for each of the user's imported modules at each new
submission, with one `utime`. An edit within 0.2 s of a submission may fail that job. Two jobs that run different versions at once keep replacing each other's processes.

This now decides only for files that the client has not read. For the rest,
[a job carries its modules](a-job-carries-its-modules.md).
