# A job carries its modules

No answer rests on the search for modules any more, and `restart` has no owners: see
[what a job has imported](what-a-job-has-imported.md).

## The problem

A worker ran each of the user's modules [as it was at the submission](one-version-of-a-module.md), which
it worked out from the file's time, the task's age and its own copies. Six bugs came of that. The age
is late by the task's way to the worker. A worker has no copy of what it has yet to import, and can't
tell that a new file has the old bytes. A task's own tasks have another age.

## The rule

The client says which version. It reads the modules that its pickles name, and all that those import,
and puts them in the job's kit as its *edition*. A task that has the same file runs those bytes, from
the disk if they are still there. Kits were stored and sent already. A first version also had
workers write this one to disk, like the others, so a full disk would have failed plain jobs. It now
goes to the process in its context, from which a task's own client takes it.

| Option | Outcome |
|---|---|
| Send the client's clock | A file's time is coarse, and it gives no source, so late workers could only fail |
| The scheduler records each file's first import | One version, but not the submission's, at a round trip for each import |
| Ship the modules as a package | Each edit or new import gives a client new processes, and waits for the disk |
| Write copies beside the modules | A deployment removes them, and the folder may be read-only |
| All that the client has imported | Nearly every program would have a kit, and look at all its files in each `submit` |
| **What its pickles name** | Chosen. Work with none of the user's modules has no kit, as before |

Which modules are read is a search, for `import` and the names given to `import_module`. It only
extends the rule: [any other file](bugs/edit-of-a-module-that-the-client-lacks.md) is left to the
worker's copies. A client's set only grows, so its jobs share one kit. It stops at 400 files, the
nearest first, and leaves out folders that `pip install --target` has filled. A first version read
all of pandas and Dask from such a folder, and searched them again for each new name.

"The same file" is the same path on the same mount: one boot's device, or one file server's export.
The path alone would give each machine the client's settings module. Inodes are equal on cloned disks.

Every worker gets the kit, so it has only 64 KiB of source, of the latest files. The rest have digests.
The limit can fail a task, but never changes an answer.

A module that a task writes is run as it is, but a process looked at its files only once for each
submission. A look at every file before every task grows with the project. The writer now touches
the module's root folder, and each task looks at the roots alone.

## After `restart`

Set-up's modules are in the processes' parent, which other clients share. Reloading them there at
`restart` would wipe those clients' state, and wait for every worker. So the edition names the
restart, and only that client's processes reload, until it calls `run` again.

That call at first reloaded all of set-up's modules in the parent, which
[wiped other clients' state](bugs/anothers-restart-wipes-set-up.md) after all. Refusing the call needs
to know whether those clients are still there, which a worker does not. Following imports from the
edited module would miss `from a import RATE` unless each source were searched again. So the parent
remembers the top-level modules in each caller's edition, spares those that the restarted client's
edition lacks, and fails the other callers of any that it does reload.

## Costs

The submitting thread's processor time, for 2,000 calls of `submit` on a crowded machine, one run each:

| The function | A call, before | After | The first call, after |
|---|---|---|---|
| Is the script's own | 369 to 415 us | 376 to 383 us | As before |
| Is in a module of one file | 148 us | 190 us | 2 ms |
| Is in a package of 20 files | 119 us | 271 us | 10 ms |
| Is in a package of 300 files | 157 us | 894 us | 137 ms |

That is a `stat` of each file, which a `map` or a graph pays once. inotify would end it on a local
disk, and was not tried. Such a job's kit, of about 16 KiB at most beside its paths, goes to every worker
once. Each task makes one `stat` for each root. A stored kit has one more field.

Every batch once had the whole kit: 3,000 calls of `submit` took 46 MB on the wire, against 2 MB with
no edition. A connection now [carries it once](bugs/each-submit-sends-its-kit-again.md).
