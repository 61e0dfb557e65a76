# Tasks that wait for tasks

`worker_client` failed in every task, and a task that waited on a client of its own kept its slot,
so two of them could fill a cluster and wait for ever.

## Where a waiting task lives

| Way | Cost of a waiting task | Against |
|---|---|---|
| A thread of the slot's process, as in Dask | A stack | Not built. A process has one task's uploaded code, mapped inputs and memory account, and is killed to cancel or oust that task. Sharing it would give up all four |
| Run children on the waiter's stack | Nothing | Not built. It deadlocks when the inner task waits for something that the outer one will do |
| Keep its process, and start a spare | 33 MiB, and the client's imports each time | |
| The same, forked from a process that has imported the client | 8 MiB; 13 to 16 with `distributed` | Chosen. The shared imports begin with the second waiting task, so shallow use doesn't pay for them |

Two workers of one slot and 1 GiB, one run each on a busy machine, in seconds:

| | dask.distributed | Slackwater |
|---|---|---|
| `fib(5)`, the first nested job | 0.09 | 1.13 |
| `fib(10)`, 177 tasks | 0.33 | 0.36 |
| 200 parents of five children | 0.70 | 0.20 |

A chain of 100 nested tasks ran on two workers of 1 GiB. On one of 512 MiB it stops at 30 with an error.

A task secedes at every wait for futures, since forgetting `secede` is a well-known way to hang Dask.
`rejoin` never waits: a task that held a lock while it waited for a slot could deadlock. Instead the
worker starts nothing while too many run. Without `rejoin`, every task that had once waited would
run at the same time.

## When waiting tasks fill memory

Deeper tasks go first, at the scheduler and in the worker's queue, so about one line of ancestors
is alive for each slot. Once waiting tasks hold a quarter of memory, only deeper ones start. If the
worker is stuck for 3 s all the same, it hands back shallow tasks, then starts again the younger of
two at one depth, and last refuses the child, which the scheduler then offers to other workers.

Wrong guesses:

- **That one look tells whether a worker is stuck.** The clock started again at any moment that it
  was not. The fault harness then found a worker stuck for 146 s, with a shallow task first in line,
  which was not counted as held up at all. Stuck time now accumulates, and counts any task.
- **That the worker can see every deadlock.** Past its pause threshold it is sent no children, and
  can't know whether they run elsewhere. Only the scheduler can, so it fails the deepest ready task
  when every worker is stalled by waiting tasks.
- **That a waiting task's process is small.** It may carry what earlier tasks imported and cached:
  four waiting tasks held 292 MiB of 384, and `fib(7)` failed. Such a task now starts again, once.
- **That only parents wait.** A task that waits for a lock looked like one that would soon free its
  memory, so the lock's holder could wait for that memory for ever. It now tells its worker too.
- **That releasing a cancelled task's futures stops its children.** Released tasks that have started
  run on. They are cancelled, and the message is confirmed, as the process may be replaced at once.

`.compute()` in a task stays in its process, unlike Dask's. Libraries call it on small collections,
and each such call would cost a process.

## The rules in detail

### Tasks that start tasks

- A task gives up its slot whenever it waits for futures, with or without `secede`. It keeps the
  slot while it waits for a lock, an event or a queue, unless it has seceded.
- A waiting task keeps its process, which costs 8 to 16 MiB plus what the task holds. Deeper tasks
  run first. If waiting tasks still fill a worker, some are restarted later, with a warning. A
  single chain of nested tasks that the workers can't hold fails with `TaskMemoryError` or
  `ClusterFull`.
- Stopping a waiting task stops its children, except those that it fired and forgot, that are
  published, or that another client wants.
- `.compute()` in a task runs in that task's process. It uses the cluster once the task has a client
  or a future, or with `scheduler="distributed"`.
- A task may return futures. A future inside an argument other than a list, tuple, set or dict, such
  as a persisted collection, reaches the task as a future. In both cases its result is kept while
  the value that contains it is needed, and can be recomputed after that.
