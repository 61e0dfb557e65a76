# Actors

## The problem

Passing a set of a million ids along as a future took 260 ms a call, where Dask's actor took 2.5.

## Design

A result that can't be pickled already stays in its process, under the ledger, and its takers run there.
An actor is such a result, made by a `once` task, and each call is a `once` task that takes it.

- **Order.** A call takes the outcome of the one before it, if that is unfinished. An exception is
  returned as a value, or it would fail those behind it.
- **A process of its own.** Without one, the first test of eight tasks that each called the actor failed
  after 19 s: one of them ran in the actor's process, and waited there for its own call. `Options.alone`
  gives a task a new process, and marks that as spent.

| Median of 400 calls, ms, on a machine with a load of 45 (two runs) | One at a time | Sent together |
|---|---|---|
| dask.distributed | 2.1, 2.1 | 2.6, 2.5 |
| `once` tasks, chosen | 10.4, 7.6 | 12.7, 4.5 |
| Plain tasks | 9.2, 6.5 | 1.8, 1.6 |

Plain tasks would rest on the process remembering every call, to refuse a second run. In another run a
plain `submit(abs).result()` took 5.7 ms and a call 7.1, so most of the gap is a task's round trip.
Reaching Dask's time needs a link from the client to the actor's process, past the scheduler, with its
own relay for firewalls. That is not built.
