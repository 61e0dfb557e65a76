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
parts are evened out. docs/benchmarks.md has the present figures.

Under load, both of a small LightGBM job's parts ended up on one worker in 15 of 216 tries. The
libraries ask where the data is only after their own tasks have paired it with its labels, and those
tasks may be stolen. We now note the holders first, and give each a rank.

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
