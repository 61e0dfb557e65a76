# A client on macOS or Windows, behind a firewall

## The problem

The client could not be imported off Linux: it loaded 314 modules, many of them the worker's, and three
native libraries. With only the scheduler's port open, each result took 4 s. We have neither system, so
`tests/client/laptop.py` takes Linux's modules, calls, `/proc` and the libraries away.

## Without the native libraries

| Option | Verdict |
|---|---|
| Cross-compile them with Zig at installation | Not built. They read CPython's and Dask's objects by their layouts, and we could run the result on neither system |
| Compile the graph in a task | Not built. Which keys are futures, which writers are `once` and what a job is would all move |
| Let each shortcut decline | Chosen. Moulds, native reading of calls, records, tables and digests all had a plain path |

Three things had none, and are now written twice, each with a test that compares the two:

- The loops over edges, which are mostly one call of NumPy each (`graph/plain`). The order of tasks
  leaves out the detours. In `test_sizes`' long product, that keeps 271 blocks alive where 20 were.
- Reading records, since workers write them whoever will fetch them. A task that converts such a result
  would have cost a second copy, a slot, and a rule for results that can't be made twice.
- A set's table, or a set would iterate in another order than from a Linux client.

| CPU seconds in the client, on a busy machine | Native | Plain |
|---|---|---|
| Submit a sum of 40,000 blocks (three runs) | 0.27 to 0.32 | 1.62 to 1.73 |
| Submit 20,000 delayed calls (three runs) | 0.21 to 0.42 | 0.71 to 0.96 |
| Fetch 200,000 dataclasses (one run) | 0.54 | 2.59 |

A wrong guess: that the client never needs the library of exchanges. With a default client,
`compute(scheduler="sync")` runs our own joins in the client's process. Off Linux, such a call now gets
Dask's own graph. Arrays and bags have their exchanges by then, so the loops that move them are written
twice too (`exchange/plain`).

## The firewall

Trying each worker first cost a timeout for each. Remembering one failure for all workers would still
cost the first result 4 s, and racing the relay against each fetch would move every byte twice. So one
connection is tried in the background, and a fetch waits for it about as long as the relay would add.
Eight results of 4 MB from four workers took 4.0 s each, and now take 0.03 to 0.08 s, on a busy machine.

## Ctrl-C

Releasing a job lets its running tasks finish, on purpose: another task's error should not cut a write
short. Ctrl-C says more than that, so it now cancels the job, but for its `once` tasks.

## The rules in detail

### Fetching results

| What | On a laptop |
|---|---|
| Sending a graph | Takes three to six times as long: about 40 µs for each task |
| Loading a result that is many small Python objects | Takes about five times as long. Arrays and dataframes are not affected |
| The order of tasks | Is simpler, so a job such as a long matrix product may keep more results at once, and spill |

| `direct_to_workers` | Results come |
|---|---|
| `None`, the default | From workers once one has answered, and until then through the scheduler. The client tries a worker in the background, and a fetch waits for that try for at most 5 ms, plus 1 ms for each MiB |
| `False` | Always through the scheduler |
| `True` | From workers. One that does not answer costs 4 s, and is then left to the scheduler for 10 s |
