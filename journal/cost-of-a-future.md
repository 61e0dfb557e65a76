# The cost of a future in the client

The aim was about 10 µs a future in a `map` of 100,000, and a `submit(...).result()` that spends
well under 1 ms in the client. The figures are from a shared, busy 32-core machine. Round trips and
maps ran against a stand-in scheduler that answers at once, so they leave out the cluster's work.

## Naming pure calls

`pure=True` is the default, so every call needs a token. `dask.tokenize` alone would spend more
than the whole budget. Best of three, in µs:

| | `dask.tokenize` | xxh3 of the pickle |
|---|---|---|
| One integer in a `map`, with the function hashed once | 12.8 | 0.5 |
| `submit` of an importable function | 12.4 | 5.6 |
| `submit` of a lambda | 62 | 16 |
| A 32 MiB array | 1,918 | 1,110 |

We hash the pickle. Equal pickles are the same work on a worker, so this never shares wrongly. Its
cost is that equal values which pickle differently are computed twice.

## The garbage collector

A `map` first took 15 to 20 µs a future, and a profile showed the time in plain allocations, which
is where collections are charged. With the collector paused while futures are made, it takes 10 to
14 µs. Gathering small results takes 2 to 3 µs each, and dropping futures about 1.

## The round trip

`submit(...).result()` takes 350 to 450 µs, but 140 µs when the client and the stand-in are pinned
to one core. So most of it comes from handing over between cores, and trimming the client's Python
would gain little.

## What went wrong

- A future was first registered under its key before its task was queued. If sending then failed,
  a traceback could keep the future alive, and a retry would have shared a task that the scheduler
  had never seen. A key now becomes shareable only after it is queued.
- A published dataframe, fetched in its publisher's process, came back with the publisher's
  futures: Dask reuses a live expression of the same name. Expressions are now rebuilt from their
  operands, and a future's token includes its session.
