# Locks and queues that survive faults

xarray writes NetCDF under a cluster-wide lock, and two holders at once corrupt the file with no
error. So the lock had to be safe first, and live where that can be had.

## When a lock passes on

| Option | Fails when |
|---|---|
| A lease that times out | The holder is frozen, cut off or inside a long C call, and writes on afterwards |
| The holder's connection closes | A proxy or a one-way cut closes it under a live holder |
| A fencing number | The file can't check one |
| **Evidence that the holder has ended** | Its whole machine is gone. Then waiters get an error, and a person decides |

A holder names its process by host, boot, pid namespace, pid and start time. Once it falls silent,
the scheduler looks for it, and asks workers on its host to. Only "no such process", or another
start time, counts. A task's leases also end with the task, since its process lives on.

## Once, across restarts

A client sends an unanswered request again after a reconnection. That is harmless for a question,
but would put a value twice or lose one that was taken. Numbered changes are applied once, but in
order, so one that waits for a queue would hold up all the client's others.

So each step leaves a durable receipt, and a repeat gets the same answer. The client settles the
receipt once it has the answer, or undoes it after Ctrl-C. A lease is just a receipt that has not
been settled, and an item that has been taken keeps its row until then. All six classes are built
from a few such steps.

A wrong first version let "timed out" wait for the disk while the client reconnected and asked
again. The old answer then ended the new request, whose lease nobody would release. Answers now die
with their connection.

## When a client loses its session

A client that found its session gone said goodbye in it, to free its work at once. After a restart
that reached the scheduler, and ended the leases of a holder that was still inside its block. Now the
next greeting names the lost sessions and the receipts still in use. The new session answers for
those, so its heartbeats and its goodbye count for them, and the rest are settled.

A value that was handed to a silent getter was deleted with that getter's session. The scheduler
can't tell whether it arrived.

| Option | Fails when |
|---|---|
| Delete it | It never arrived: it is lost |
| Put it back | It did arrive: it is handed out twice |
| Set it aside until the getter is heard from, like a lease | The getter's machine is gone: it never comes back |
| **The getter confirms, and uses it only once that is on disk** | Chosen. It costs a second write for each `get` |

An unconfirmed value goes back as soon as the link closes. A getter that missed the answer to its
confirmation asks again, even from a new session, so a silent client's receipts outlive its session,
without their values. Those of a client that never returns stay, at a few dozen bytes each.

## An old state folder

Variables, events and queues get stamps, as datasets do. Two things differ, because they are many and
change often. They share 128 of the 256 stamps that a worker remembers: with one each, a few hundred
events would make an old folder withdraw every dataset and token. The price is that a name may give
an error because another changed. And only four workers hear of each change at once, and the rest
within 2 s, since telling 1,000 workers of each `put` would take the whole scheduler.

## Speed

These were measured before a `get` was confirmed.

| Milliseconds, one run each on a busy machine | Slackwater | Dask, which keeps nothing on disk |
|---|---|---|
| Acquire and release | 1.7 | 0.8 |
| Put and get | 1.3 | 0.6 |
| A task that takes one lock, on four workers | 0.8 | 1.0 |

## The rules in detail

### Calls and holders

`Lock`, `MultiLock`, `Semaphore`, `Event`, `Variable` and `Queue` are kept in the state folder, so
they survive a restart or a takeover, and each call takes effect once. Values stay until they are
taken or deleted, and count towards their user's quota. Equal names, such as `7` and `np.int64(7)`,
are one name.

Without `client=`, each belongs to the client that is current when it is made, or else when it is
first used. It takes the current one again only once that client is closed, or in another task.

Each value in a queue goes to one getter. It leaves the queue only when the getter has confirmed it,
so it goes back if the getter dies or is cut off first. A `get` that is cut off while it confirms
waits for the scheduler's answer, even past its timeout.

A call with no timeout waits for a scheduler that is away. A call that times out is never sent
later. If it had already been sent, it may have taken effect, and its error says so.

A lock is never held twice. It goes only to a waiter that confirms it, and only when its holder is
known to have stopped:

| The holder | What happens |
|---|---|
| Is a task that ends, or a client that closes | The lock is released |
| Dies, on a machine where the scheduler or a worker still runs | Its process is seen to be gone, and the lock is released |
| Is a task that holds the GIL, on a healthy worker | It keeps the lock, and others wait |
| Is a task whose worker is frozen, cut off or lost | The lock is released when that worker's [lease](../docs/reference/promises.md#leases) expires, with the same exceptions as a lease has |
| Is any other client, or a thread that has outlived its task, and is frozen, cut off, or dies with its machine or container | It keeps the lock, even if it loses its session. After 30 s, waiters get `HolderSilent`, which names it. Once you know that it has ended, call `reset()` on the lock |
