# Stopping a run

## The problem

Up to 0.4 a signal raised `TaskCancelled` in a stopped task, so that its `finally` blocks would run.
For a file in an object store, `__exit__` is the commit. When one partition of `to_csv("s3://...")`
raised and the script ended, the other writers published objects that read cleanly, with 94,000 to
433,000 of 600,000 rows. A thawed worker whose process kept a connection put 700 rows over a
finished 2,000. Dask's objects were whole, since it lets a task run on.

Unwinding was meant as the careful way. But code can't tell an exception that means "your work is
void" from one after which it should save what it has. A kill is what every store is built to survive.

## Options

| Option | Outcome |
|---|---|
| Always let it finish, as Dask does | A runaway job can't be stopped, and a departed client keeps its slots |
| Always kill at once | Right for object stores and databases. A user's own file on a disk is cut short where Dask's is whole, and a cancellation loses the results that the process keeps |
| Always wait a fixed time, and then kill | Every cancellation holds its slots for that time, though most tasks only compute |
| Go back to serving orders on top of the abandoned stack | Not built. A shared connection would be left in mid-transaction, for the next task to commit |
| Tear plugins down before the kill | Not built. That would flush half a run's rows |
| **Kill at once, unless that would lose or spoil something** | Chosen |

The worker looks in `/proc` for a file that is open to write and has changed since the task began.
That costs a running task nothing. The times only choose between two safe ends, so a wrong guess
costs slot time, or leaves a file as a crash would. The table is in `docs/reference/failures.md`.

A stopped run that waits for a lock or a queue is not spared for what its process keeps. It would
take a value, and might then be killed with it.

## Other ways for a dying run to commit

| Way | Finding |
|---|---|
| SIGTERM to its process group, sent before SIGKILL | A program's handler committed, and so could the task's own. It is no longer sent |
| A program sees its input end, as its parent is killed first | The whole tree is halted before any of it is killed |
| A worker that exits interrupted its tasks, to tear plugins down | It waits 2 s for them, and then kills |
| The scheduler ended a task's own client once the task was forgotten, which raised `SessionLost` in it | That client now lasts as long as the run |
| Finalisers at exit, or a broken link to the worker | Already safe: a task process ends only by `os._exit` or SIGKILL |
| `MemoryError` for one block that is larger than the cap | Kept. It is the task's own failure, as on one machine, and libraries fall back on it |
| The task's process crashes, or its worker is killed | Its programs can see their input end some milliseconds before they are killed. Nothing outside the kernel can prevent that |
| SIGTERM to every process of a job, as Slurm sends | The task ignores it, but its programs don't. So one that has any [is killed](bugs/signal-to-a-job-cuts-a-programs-output.md) |

A killed run's locks and child tasks are released as after a crash, when its client's process is
seen to have ended. So `Abandon`, the message by which a cancelled task called off its children, went too.
