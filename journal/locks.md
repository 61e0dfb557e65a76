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

| Milliseconds, one run each on a busy machine | Slackwater | Dask, which keeps nothing on disk |
|---|---|---|
| Acquire and release | 1.7 | 0.8 |
| Put and get | 1.3 | 0.6 |
| A task that takes one lock, on four workers | 0.8 | 1.0 |
