# A later write waits for the earlier writers of its target

## The problem

A writer that was no longer needed was told to stop, and we trusted it to die before anyone wrote
there again. Seven cases showed that it need not. A task with an open log gets 5 s to finish, and one
whose process has a live value or a teardown gets 60. A worker that is cut off hears no order while
its lease runs. A script that gets SIGTERM leaves its whole job running for `client_grace`. Each
time the rerun succeeded, and a file was replaced seconds later.

## Options

| Option | Outcome |
|---|---|
| A stopped task refuses to commit | Not built. It only narrows the race, and a worker that is cut off does not know |
| Conditional commits | Not built. A disk has none, and nor have many stores |
| Every failed write waits before it raises | Not enough: a killed script can't wait, and a second Ctrl-C ends the wait. It is kept for up to 10 s, so that a program can mostly tidy up by itself |
| Wait for any such writer in the cluster | Not built. One absent laptop would hold up every write |
| A target on each task, and the scheduler holds tasks back | Not built. `overwrite=True` clears in the client, before any task, so the client must ask anyway |
| **A job names its targets, and a write asks before it begins** | Built |

## The rule

A write asks before it clears or creates anything, and again as it is submitted, since it may be
lazy. The answer waits while any of these is left, for a job whose target is the same, above or below:

- A run of a writer that is stopped or not needed, until its worker reports or its lease ends.
- Unfinished or unsent tasks, if the job's client has not been heard since the question. Being connected is not
  enough, as a dead machine's link looks alive for 30 s. Clients speak at least every 2 s.
- The same, if that client [has been away](bugs/returning-clients-job-overwrites-the-rerun.md) since it asked for
  its own write. Waiting for every other client's write would be simpler, but would put all appends to a table in turn.
- Unfinished tasks, if a task above their job is still running and is not needed.

A write that an unwanted task has yet to begin has no target to wait for, so its question is refused.
A `once` task is promised its end, so it is refused only if a later job has written there. A task
whose client is away is still wanted. If another has written there since, it waits for that client.
Refusing it would fail a closed laptop's append to a table that others use.

A write that runs on a task's own threads has no job. Making the task connect would add a session for
each process, so it asks through its worker, as for an intent, and the targets are stored among those.
That costs each such write one or two commits of the scheduler's, and holds it up while that is away.
The targets stay the task's until it ends. Since tasks that are merely released have always finished
such writes, one is refused only as a `once` task is.

It also waits for runs whose job is unknown, and for the leases of workers that have not been back
since the scheduler restarted. Targets are stored with the job's batches.

A target has no server in it. Two names of one endpoint would defeat the rule, while two servers with
the same bucket and key only cause a needless wait. The check against clearing a job's own input does
compare endpoints, since there a false match would refuse a copy between two stores.

## A killed run's request

The end of a process is not the end of its requests: the kernel goes on sending. So s3fs's sockets
have `SO_LINGER` of 0, and [the gate gives it to a task's other HTTP clients](bugs/killed-runs-request-through-arrow.md)
while it runs. That takes five system calls for each that a task sends on. What SeaweedFS 4.18 makes of a `PUT` that ends early, in five tries each:

| The connection ends | With only headers sent | With some of the body |
|---|---|---|
| In order, as by default | Empties the object, 5 of 5 | Leaves it |
| By a reset, at once | Empties it, 1 of 5 | Leaves it |
| By a reset, after its `100 Continue` | Leaves it | Leaves it |

So Dask's writers send no `Expect` with a whole object, and its headers never travel alone. That saves
a round trip. But a request that is refused or redirected now sends its body in vain, and a store
that hangs up on it may show as a broken connection.

## What is cleared

The client clears a target before any task runs, which raises two questions.

Is the job yet to read it? A list of the shapes that a graph may have missed six, so one walk now
enters them all, and only the readers are listed. Futures hide their tasks. Refusing them would break
`persist()` and then `overwrite=True`, the usual advice, so the clearing waits for them to finish.

Is it the store that tasks will write? Inside `job_environment` it was not. Setting the variables in
the client would reach its other threads, and each of Dask's many readers and writers opens its file
system in its own way. So any that is opened in the block gets the job's settings as options. A
graph from outside the block was planned on the client's own store, so it is refused.

## What it costs

On a busy machine, one run each:

| | |
|---|---|
| A question, when nothing is left | 0.4 ms on loopback. `to_parquet` and `to_zarr` ask twice, so the lake night gains two round trips |
| Finding the target of 30,000 Parquet files, or 100,000 Zarr chunks | 1.4 ms, and 6 ms |
| Of 30,000 CSV files | 160 ms, of the 2.2 s that their graph takes |
| Another client is writing there | Up to 2 s |
| After Ctrl-C or an error | Until the stopped writers end: up to 60 s, or a lost worker's lease |
| After a killed script | Until its job ends, or its grace: 60 s by default |

Submitting a write now needs the scheduler to answer. A restarted script waits for its earlier run's
write to end, and then takes it over.

## What it does not cover

Users' own writing functions, writes of two clients that stay connected, and a rerun on another cluster.
A write in a task's child process. Inputs that are read by a user's own function,
or by xarray from anything but Zarr. A request that has wholly left its machine and is then delayed in the network or the
store, and one of a task's program.
