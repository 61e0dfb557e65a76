# Set-up, and the parent of task processes

`client.run` was an ordinary task, so what it did reached one slot and vanished when that process
was replaced. In Dask it reaches every thread, and it runs once a worker.

| Option | For | Against |
|---|---|---|
| Replay each call in every task process | No new process | A call that appends to a file or takes a lease runs once a slot, and again at each replacement |
| Run it in the worker process | Once, and simple | User code could block or bloat the process that holds the store, and tasks would not see it |
| Run it in a parent, and fork task processes from that | Once; replacements inherit it; its memory is shared | A fork lacks the parent's threads, and shares its connections |

The third was built, with the first as the way out where a fork would hang. The options were
compared by reasoning, not by measurement.

- **There are two parents.** The base runs set-up and keeps its threads. A fork of it, the template,
  has no threads and is never busy, so it can fork at any moment. Either can replace the other.
- **A worker with no set-up has neither**, and costs what it did before.
- **A fork is made twice**, so that the worker adopts it and learns how it ends. That doubles the
  cost of copying page tables, which shows only with a large [hot value](hot-values.md).
- **An ended parent stays charged** until the last process that shares its pages has ended.

## What a fork breaks

| Left by set-up | What is done |
|---|---|
| GNU OpenMP's threads | They are ended first, and start again when needed |
| A `ThreadPoolExecutor` | Its record of threads is cleared in the fork |
| Named native threads (Rust, gRPC, XLA) | No fork is made. Each task process repeats the call |
| An open stream to a server | It is made to look closed in the fork |
| Random generators | Each fork is seeded afresh, but for the first after a seed was set |

The base is charged for what it holds now. What it frees during later set-up is charged to the old
template until that one's forks end. What it overwrites in place is not, so for as long as tasks
from before that set-up still run, the old pages are outside the ledger.

## Stopping a task

A cancelled task gets an exception, so that its `finally` blocks run. Its process used to be kept.
Fault runs then failed later tasks with half-imported packages (`asyncio`, NumPy). An import is now
never interrupted, and since any library can be left half-way, the process is replaced.
