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
costs slot time, or leaves a file as a crash would. The table is [below](#when-a-run-is-killed).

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

## The rules in detail

### A worker's signals

| Signal | `worker` and `nodes` | `scheduler` and `up` |
|---|---|---|
| SIGTERM | Hands its results to other workers at once, and finishes its running tasks and scripts, however long they take. If there is no other worker, or no scheduler, it then waits up to 60 s, unless the state folder has all that it holds. If results are left, it writes them to its spill folder, for as long as the disk makes progress, and exits with status 3. A `drain_timeout` limits the whole wait instead. Tasks that are still running by then are killed, with a warning to their clients, and the status is 3. It also runs the tasks that stopping workers' tasks and scripts submit, if no staying worker could, except gangs | Exits. Other workers' tasks [keep running](../docs/reference/promises.md#leases) |
| SIGUSR1 | The same, but its tasks have only 60 s or `drain_timeout`. It waits for no worker to join, and exits with status 0 if its `--spill-dir` took what was left and no task was killed. With no `--spill-dir`, results that are left are lost, and the status is 3. After SIGTERM, a replacement that waits for its spill file has the same effect, except on its tasks | Not used |

### When a run is killed

| The task | Is killed | Or, if it is in delicate work, within |
|---|---|---|
| Is merely no longer needed, as when another task of its job has raised | Never. It keeps its slot and resources, and can be cancelled. [Dask's writers](../docs/reference/promises.md#dasks-writers) count as cancelled | |
| Has been replaced by a run elsewhere | At once | |
| Is unknown to a scheduler that has just started or taken over, as when its failed job has been released | At once | |
| Is cancelled, as by Ctrl-C in `compute`, or its client calls `restart` | At once | 5 s |
| Has lost its client | At once | 60 s |
| Has child processes, and gets SIGTERM, SIGINT or a SIGUSR1 that it has no handler for, as under Slurm | At once, and starts again as after a crash | |
| Is on a worker that exits | At once | 2 s |

Work is delicate if the task has a file half written, is a plugin's setup, or shares its process
with a plugin that has a `teardown`. For a task that waits on a lock, a queue or an event, only a
file counts. A cancelled task has 60 s if its process keeps an unpicklable result or a
[tied plugin](../docs/guides/worker-setup.md#choose-a-scope), which would be lost with it. A [second run](../docs/reference/promises.md#second-runs), which may be half way through a change
at a server, has an hour after its client is lost or restarts, unless you use `slackwater cancel`.
