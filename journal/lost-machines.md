# Machines that never return

## The problem

On spot machines nobody sees a process end. Three things then needed a person at night: a lock that
`da.store` had taken, a wait for a result that can't be made again, and a node without its mount,
which failed 216 tasks of 300 despite `retries=5`.

## Locks

[A lock](locks.md) passed on only with evidence that its holder had ended, since a timeout leaves a frozen
holder to write afterwards. Workers' leases now give such evidence for tasks: a run whose lease has lapsed is killed
before it goes on. So a task's lock passes on when the task may start again elsewhere. `da.store` then took 8 s, where it had failed after 30.

| The worker counts as fenced when | Outcome |
|---|---|
| It is not connected, and no lease of its is on record | Wrong with an old state folder, which gets the lock from witnesses but knows of no lease |
| It is journalled as given up | That is written before the lease ends after a restart, and is erased when a namesake joins |
| This scheduler has known it while it held the lock, and now has no run of its on record | Chosen |

## Holders

A wait ends `holder_timeout` after the worker was lost. Counting from the start of each wait would let one
machine hold up a job for three minutes at each of its stages.

Failing was not enough to make a late copy useful. The failure let go of the job's other irreplaceable inputs,
and the returning worker's copies of those were deleted as unneeded, so `retry` diverged again. They are now held while
a task that failed for the timeout is on record.

The simulator blocks a worker's data links for over 12 minutes in some seeds, and took the new error for a
broken promise. It now allows `DataLost` once one worker has been blocked for longer than the timeout.

## A node whose tasks fail

It fails in a millisecond, so it takes most of a job before any other worker has finished one task. No verdict can come in time for that.
So the first rule needs none: the next try goes to the machines where the task has failed least. One retry is then enough.

The verdict only saves later tasks. It must not blame a worker for a bad file, whose 48 neighbours run together, or for a first try that fails anywhere.
So it takes 4 tasks that then succeeded elsewhere, or 64 that were not tried again. Most other machines must have far fewer failures, and the worker must
hold no recent result of that group. Failures are counted by user and name, as counting by job missed a series of small ones.

Trying a task again that has no `retries` would hide the fault altogether, but would break the rules for running twice.

## The rules in detail

### Waiting for a lost worker

Some lost results [can't be recomputed to the same value](../docs/reference/promises.md#when-a-recomputed-result-differs). The
scheduler then waits until every worker that had a copy is back, is known to be gone, or has been
away for `holder_timeout` (180 s). `status` names those workers, and a call's own `timeout` still
applies. A worker is known to be gone when:

- the scheduler, or a worker in the same machine and container, sees that its process has ended, and
  4 s have passed;
- another worker joins with its name or address; or
- an operator runs `slackwater retire --gone NAME`.

Whatever needs the result then fails with `ResultDiverged` or `DataLost`, naming the worker, or with
the error that the recomputation raised. While you hold such a failed future, its job's other
irreplaceable results are kept, unless the scheduler restarts. If the worker returns after all, the
failure is withdrawn, and `retry` continues from its copies.

A scheduler restart begins the wait afresh, and makes it at least 30 s. The same wait applies to a
copy that a connected worker can't read, until it can be read or proves damaged. There,
`retire --gone` gives up the copy but keeps the worker. A task, `scatter` or `replicate` that fits
only on a larger worker that is away waits likewise, and for 30 s once that worker has ended.
