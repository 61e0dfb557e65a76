# Running libraries that were written for dask.distributed

XGBoost, LightGBM, dask-ml and xarray import from `distributed`, and a user can't change that.

## The bridge

| Way | Against |
|---|---|
| Register as `distributed`'s global client | It would have to mimic that client's private state, and a real one could not work beside it |
| Replace names in the `distributed` module | Misses `from distributed import wait` that ran earlier, which is the usual order |
| Swap each function's code, and each class's `__new__` | Chosen. It is all in `bridge/`, and waits for each library's import |

dask-ml and XGBoost test `isinstance(x, distributed.Future)`. Subclassing that would make our futures
`TaskRef`s, which Dask reduces to their keys, and two results may have one key. So a future's
`__class__` is a class whose ancestry has `distributed.Future` and leaves out its bases.

## One client, blocking or not

XGBoost and dask-ml call `client.sync` and await the client's methods inside it, so even their
blocking use needs the asynchronous client. Writing every method as a coroutine would put an event
loop under each blocking call. Instead a call from a coroutine runs the blocking method on a thread.
Waits for futures take no thread, as there may be thousands.

A thread can't be cancelled, so `asyncio.wait_for(queue.get(), 1)` would have swallowed a later
value. A step on a lock or a queue is therefore undone unless its result reaches the caller.

## Ranks

Both boosting libraries submit their ranks as unrelated calls, and LightGBM takes no lock, so two
trainings could each get half of the slots. The client recognises their functions and submits a
gang. This rests on a few private names, which `tests/libraries` would show to have changed.

Three workers, with a fault 2.5 s into training:

| Fault | XGBoost | LightGBM |
|---|---|---|
| A worker is killed | `KilledWorker` in 1.3 s | Its own error, at once |
| A worker gets SIGTERM, or is frozen for 25 s | A right model | A right model |
| The scheduler is killed and restarts | Its own error, as the tracker was beside the scheduler | A right model |

XGBoost on 2 GB first trained in 17.6 to 20.1 s, against Dask's 15.2 to 15.8 (four workers of two
slots, three runs each, on a busy machine). The tracker's process imported XGBoost for 1.8 s before
the ranks imported it, and one rank had 9 parts of 32. The imports now overlap, and both libraries'
parts are evened out. [earlier-figures](earlier-figures.md) has later figures.

Under load, both of a small LightGBM job's parts ended up on one worker in 15 of 216 tries. The
libraries ask where the data is only after their own tasks have paired it with its labels, and those
tasks may be stolen. We now note the holders first, and give each a rank.

## Why training was slower across machines

On four machines of 8 cores, version 0.2 trained XGBoost on 2 GB in 20 s against Dask's 16, and LightGBM
in 18 to 22 against 12 to 16. We traced both on five network namespaces. Ranks got even shares, no part
crossed a link, and a plain `fit` in a task took no more CPU than on Dask. Two costs were ours.

| Cause | How we knew | Change | After |
|---|---|---|---|
| The tracker's new process imported all of Dask, which Dask's scheduler has already | The ranks waited 13.2 s for it, against 6.6 on Dask, where no module had bytecode. `xgboost` alone is 7.7 s of the 12.3 that `xgboost.dask` takes there | The bridge starts the tracker itself (`291ec75`) | With bytecode, 2.7 s against 4.4 |
| Busy threads all tick at once, and each took the gate's lock to measure the process | Eight spinning threads slept 1,000 to 1,600 times a second, and lost 7 to 11% of their time in short gaps, against 2 to 5% outside a task. A round of OpenMP waits for the last of them | One thread measures, and the others spin for its answer, for at most 0.2 ms (`8e42ac0`) | 75 sleeps a second, and 4 to 5% against 2 to 3% |

Those are single runs on a busy machine. A tick that finds a measurement under 0.2 ms old uses it, so
a thread may go unwatched for 4.2 ms where it was 4. Skipping the measurement whenever another thread
has the lock would be cheaper, but would let the rest fill memory for a whole further tick.

On five real machines, just before these two changes, the gap had already closed. One run each, in seconds:

| | Train | Dask | First `predict` | Dask |
|---|---|---|---|---|
| XGBoost | 20.5 | 19.4 | 0.92 | 0.74 |
| LightGBM | 15.8 | 16.8 | 1.01 | 0.99 |

We did not find which change since 0.2 did that. Dask's own times were 1 to 5 s longer than on the earlier
day, so part of the old gap may have been the machines'.

Starting the tracker ourselves also lets us choose its address. XGBoost guesses from the machine's
name, which may be on another network. We take the one by which that machine reaches the workers.

## Libraries that connect by themselves

Prefect's runner subclasses `distributed.Client`, so there is no import to change. Speaking Dask's
protocol would have meant a second scheduler's worth of messages, and was not built. Instead
`distributed.Client.__init__` asks what listens at the address, and if that is Slackwater, swaps the
base of the object's class for our client. The question is shaped like the start of a Dask message, so
Dask's scheduler logs no error for it.

Optuna keeps its studies in an extension of Dask's scheduler. Ours runs no user code, so the extension
lives in one process beside it that all clients share.

## Results that can't be pickled

LightGBM passes a bound socket from task to task. Sending the descriptor between processes would
serve sockets alone. Instead any such value stays in its process, and the store has a stub. Each stub
is unique, since nothing can show that a value which was made again is the same.

## The rules in detail

### Libraries

`tests/libraries` runs these versions, with Dask and `distributed` 2026.8.0 and 2027.1.0. A version
that can't work with Slackwater still imports, and raises an error that names it when it is first
used with a cluster.

Libraries import their functions from `distributed`. So while a Slackwater client is the default,
and in its tasks, these are redirected to Slackwater: `wait`, `as_completed`, `progress`,
`futures_of`, `fire_and_forget`, `get_client`, `default_client`, `Client.current`, `get_worker`,
`worker_client`, `secede`, `rejoin`, `performance_report`, the locks and queues, and
`scheduler="distributed"`.

Once `slackwater` is imported, a `distributed.Client`, or a subclass, becomes a Slackwater client if
it is given a Slackwater address. One that is given a Dask scheduler keeps working. With both in one
program, a future goes to the system that made it, and other calls go to the newer default client,
unless you pass `client=`. Without that import, a Dask client or worker can't connect, and the
scheduler logs the attempt.

- **joblib.** A writable `np.memmap` in a call is shared with workers on the same machine that may
  open its file. Other workers get a copy that raises if it is written to.
- **dask-ml.** As on Dask, a grid search retries a failing fit for ever, unless `error_score` is a
  number.

Training runs one task, or *rank*, on each worker that holds data, with a thread for each slot. That
worker's share of the data must fit in its memory together with the library's own structures.

Ranks start together. If one fails, all are stopped and `fit` raises. If the cause was the loss of a
worker, or of the scheduler, beside which XGBoost's tracker runs, you are warned and training starts
again, up to twice. It waits 15 s for a replacement worker, and otherwise divides the data among the
rest. The tracker listens on the network that leads to the workers, unless XGBoost's `coll_cfg`
names an address. On several machines, an operator must [trust that network](../docs/reference/security.md).

A pause or a cut that ends a rank, or breaks a link between ranks, counts as such a loss, even if the
worker stays in the cluster.

`client.map_together(function, range(4), workers=[...])` starts ranks of your own. They are never
repeated. If they failed before any had begun, as when an input raised, a `retry` of them all starts them.
Ranks that have not begun wait 30 s for a worker that they name and that is absent, and then fail.

Optuna's `DaskStorage` survives a scheduler restart or a takeover, depending on what it was given:

| Storage | Behaviour |
|---|---|
| None | Studies are in the state folder. They count towards their user's quota until `slackwater shared --clear` removes them |
| A database URL | It is opened on the scheduler's machine. A restart while a study is being created or deleted, or an enqueued trial added or taken, raises `ClusterError` unless the database shows how the call ended |
| A storage object | It is not saved, so after a restart its calls raise `DataLost` |
