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

## One write for a call

A call waited for three of the journal's writes: of its submission, of its start, and of its end. Each sync took
1.2 to 1.6 ms here. It was cut to one, which `strace` confirmed (305 syncs for 300 calls), and now waits for two.

| Wait | Outcome |
|---|---|
| For its submission | Gone. It is in the same write as its start |
| For its end | Dropped, and then put back. A call that was told as finished raised `DataLost` if the scheduler and its worker were lost before the next write. That costs about a millisecond a call |
| For its start | Kept. The first guess was that a call which is never replayed needs none. But a restarted scheduler would not know a call that is running, and its client would send it again |

| Median ms, in alternating blocks of 25 calls, at a load of 25 to 30 (three runs) | One at a time | Sent together |
|---|---|---|
| dask.distributed | 1.7, 1.7, 2.0 | 0.9, 0.8, 0.9 |
| Three writes | 6.8, 6.3, 7.0 | 4.5, 4.1, 4.5 |
| One write | 5.3, 5.1, 5.6 | 3.3, 2.9, 3.3 |

Separate runs of `benchmarks/actors.py` were too noisy to compare: 2.6, 6.3 and 11.9 ms after, against 8.6, 9.6 and 6.5
before. Dropping only the wait for the end gave 9.6, 12.9 and 8.0, against 13.6, 10.9 and 11.4.

The goal of Dask's time is missed. With the state folder in memory a call still takes 4.3 ms. It uses 2.8 ms of CPU in
the scheduler, 0.8 in the worker and 0.6 in the actor's process, spread over many small steps. So the direct link is
what is left.

## An actor's life is one task

Calls are tasks, so each was followed by the tidying that keeps tasks apart. Tests found locks, loops, class attributes and
settings lost that way, one by one. Now one flag, `worker.has_actor`, turns it all off. The cost is that a forgotten lock or
alarm lasts as long as the actor, as in plain Python.

- **The loop** runs in the main thread during an `async` call, and in another between calls. A thread of its own for good would
  be simpler, but a SQLite connection from `__init__` could then not be used in an `async` method.
- **Memory.** An idle process that asked for memory was ended, as a task's stray thread. One that keeps a result now waits
  outside the line, so that it holds up no task. Waiting alone was not enough: a thread that filled the cap then stopped the
  whole worker. So such a process is paged if the need is its own.
- **The cap.** With no actor killed, three paged ones took a worker of 320 MiB to 334. Each was charged 22 MiB for page cache and
  had 30. Another estimate at the end of a call gave 328, and a real count 322. The count missed the rest of each large page
  at a map's ends. With both mended the peak is 291, and with only that one 330.
- **Tied plugins.** Running the actor in a copy of the plugin's process, as scripts do, would silently lose the rows that it
  gives the plugin. So it is refused.

## The rules in detail

### Calls

| Question | Answer |
|---|---|
| Errors | A method's exception is raised by that call's `result`, and later calls go on. If a call can't start, as when a future among its arguments has failed, the calls that were waiting behind it fail too |
| Slots | It takes one only during a call. `workers=` chooses its place, and `resources=` are held only while it is being made |
