# The shape of the scheduler

## The problem

Three million tasks on 1,000 nodes at a 50 ms pace is 20,000 tasks a second, in one Python process.
Dask's scheduler fills its core at a small fraction of that.

## Tasks: structs, not arrays

The starting design kept tasks as integers in arrays, so that the garbage collector has nothing to
walk. `benchmarks/task_records.py` does the work of one finished task, a million times, each way:

| Records | µs a task | Bytes a task | A full collection |
|---|---|---|---|
| Arrays | 0.46 | 50 | 0.003 s |
| Objects with slots | 0.11 | 193 | 0.34 s |
| `msgspec.Struct(gc=False)` | 0.19 | 177 | 0.003 s |

Structs won: Python boxes every array element that it reads, and a struct is just as invisible to
the collector. Arrays also need compacting in a scheduler that never stops. The memory is
affordable, since a task's name and payload outweigh its record anyway. Keys are still integers.

## Fewer events, before cheaper ones

- **Fusion** makes the nightly graph 1.29 million scheduled tasks
  ([fusion-and-ordering.md](fusion-and-ordering.md)). We chose it over sending workers tasks whose
  inputs do not exist yet, which was not built: that saves the round trip but not the event, nor
  serialising each intermediate.
- **A waiting task watches one input**, with no count of missing ones. Losing a result with a
  million waiters then costs nothing until they are looked at.
- **Cascades go through queues**, 2,000 steps at a time.

## What the profile says

With 2,000 stand-in workers the profile is flat. Sockets take a quarter to a third, and no line of
ours takes more than 3%. With TLS, on real machines, framing and sockets take about half. So the cost is
in frames, and the changes that helped were those that sent fewer. On a busy machine, one run each,
µs of scheduler CPU for each of the user's tasks:

| Version | 2,000 workers | 64 workers |
|---|---|---|
| One task to each idle worker; every heartbeat a frame | 43 | 20 |
| Short tasks in runs; windows capped at 8,000 in all | 36 | 21 |
| Heartbeats ride with reports; only young garbage is collected (1 million tasks) | 33 | |

[earlier-figures.md](earlier-figures.md) has later figures. The stand-ins above
had no pace and no TLS, which hid half of the cost. [link-processes.md](link-processes.md) has how
sockets left the process, and [scheduler-stalls.md](scheduler-stalls.md) how turns were kept short.

## What failed

- **One queue for everything that had become ready.** When the model finished, its 300,000 waiters
  stood ahead of the tasks that followed on from them. The second phase ran breadth first and
  spilled 464 GiB where 293 were kept. Crowds now have a queue of their own. No run on one machine
  had shown it, since 19,200 waiters clear in a blink.
- **Taking a graph as fast as it came.** Intake filled the loop, and 675 of 1,000 workers were idle
  in one sample. A client now rests for as long as its last frame took.
- **Resting by the wall clock.** A scheduler that was stopped for 9 s inside a frame then ignored
  that client for 9 s more. It is CPU time now.
