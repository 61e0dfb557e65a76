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
- Unfinished tasks, if the job's client has not been heard since the question. Being connected is not
  enough, as a dead machine's link looks alive for 30 s. Clients speak at least every 2 s.

It also waits for runs whose job is unknown, and for the leases of workers that have not been back
since the scheduler restarted. Targets are stored with the job's batches.

A target has no server in it. Two names of one endpoint would defeat the rule, while two servers with
the same bucket and key only cause a needless wait. The check against clearing a job's own input does
compare endpoints, since there a false match would refuse a copy between two stores.

## A killed run's request

The end of a process is not the end of its requests: the kernel goes on sending. So s3fs's sockets
have `SO_LINGER` of 0. What SeaweedFS 4.18 makes of a `PUT` that ends early, in five tries each:

| The connection ends | With only headers sent | With some of the body |
|---|---|---|
| In order, as by default | Empties the object, 5 of 5 | Leaves it |
| By a reset, at once | Empties it, 1 of 5 | Leaves it |
| By a reset, after its `100 Continue` | Leaves it | Leaves it |

What is left happens at the moment of the kill, so before any later run. Dropping `Expect` would end
it. That was not done, as a refusal could then show as a broken connection.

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

Users' own writing functions, writes of two connected clients, and a rerun on another cluster.
Writers with no target: `store` to anything but Zarr in a file system, and `to_sql`
without a ledger. A request that has wholly left its machine and is then delayed in the network or the
store, and [clients other than s3fs's](bugs/killed-runs-request-through-arrow.md).
