# The steps go back to Python

The system is meant to be Python. To reach 50,000 tasks a second, [128 functions had become C](task-table.md), and
they sized windows, chose whom to serve and charged a worker's ledger. The C reached 315 fields by name, where mypy
could not follow, and every new rule had to be written in it. The target cluster needs 8,000 tasks a second: 16,000
slots, with tasks of 2 s. So the steps went back, and the table went from 3,994 lines of C to 1,360.

The goals were 20,000 scheduled tasks a second from 2,000 stand-ins, and nights within a tenth of 0.5's.
**The first was missed, and the second only holds where the scheduler is not the limit.**

## What it costs

Three runs each, in turn, on 32 otherwise idle cores with a Python 3.11 that was built without optimisation. The second
column is the port with the first three changes below. The nights gave the same answers.

| | 0.5 | Python |
|---|---|---|
| Scheduled tasks a second, one user | 50,452, 42,469, 45,233 | 16,990, 17,289, 16,582 |
| Scheduler's µs for each of that user's tasks | 9.9, 12.1, 10.9 | 28.5, 28.2, 28.9 |
| Scheduler's bytes for each | 237, 243, 238 | 216, 203, 213 |
| Small jobs' 99th percentile meanwhile, s | 0.41, 0.52, 0.37 | 1.24, 1.43, 1.60 |
| `nightly` on 64 nodes, s | 22.7, 20.5, 22.9 | 19.0, 19.9, 17.0 |
| `nightly` on 4 workers of 8 slots, s | 10.8, 11.6, 12.4 | 11.2, 12.1, 11.0 |
| `sessions`, s | 21.2, 23.4, 23.9 | 25.5, 25.8, 24.4 |
| `blocks`, s | 3.06, 3.36, 3.23 | 5.57, 5.83, 5.46 |

The first four rows are `scheduler_alone.py --slots 8 --users 1 --tasks 1000000 --pace-ms 60 --all-first`, which
asks for twice what 0.5 could give. We don't know why 64 nodes were faster. The tasks of `blocks` take so little
time that the scheduler is its limit. `anomalies` was not run.

With 600 users, each with a night of 1,700 tasks, the plain port sent 6,472, 5,815 and 7,152 a second, and 0.5 sent
15,024, 10,221 and 21,697. That host was noisy. With one user it gave 7,442, 17,470 and 17,153, against 21,213, 34,824 and 45,343.

A restart is slower too. `benchmarks/restart.py`, with 2 million futures, took 27.9 s of CPU where 0.5 took 7.7,
side by side on one core of a busy machine. Trimming the judging of copies and facts has since taken a sixth off that.

## What stays in C

| Part | Why |
|---|---|
| `Task` and `Result`, with abridged payloads | Half the memory |
| `KeyMap`, `ByKey` and `Queue` | No object for each key, and no pause to grow |
| The decoder of batches | It fills those records from a client's bytes, with no object between |
| Huge pages | Python can't ask for them |

The bridge went: fields found by name, `longjmp`, scopes of references, `laid_out`, and the list of records in hand
that stood in for a traceback's locals. What is left follows CPython's usual rules. Runs and facts are plain objects
again, which msgspec encodes. So is the shortcut for plain copies gone, which repeated `Claims._judge`.

## How we knew that it was the same

We hashed every message and effect with its time, in nine kinds of simulated run, before and after each commit. Rows of
facts were first packed again by msgspec, as the C used wider integers and standbys' messages carry rows. All 1,200 runs
agreed for the port, 720 for the first three changes below, and 144 for the restart's. Of the first two counts, 480 have thin slices. The one difference that we chased
was an object's address in the trace.

## Winning some back

A scheduled task takes about 3,800 bytecodes and 88 calls, and no function has over 7% of them. At the 10 to 12 ns that a
bytecode takes here, that is over 40 µs, where 20,000 a second leaves 50 for everything, sockets included. So nothing
local can restore the old speed. A profile of `blocks` is as flat.

Each change was tried alone, on the machine with no sockets and a virtual clock, with 2,000 workers of 8 slots. The
host was overloaded, so each pair ran at once on one core. Figures are µs for a scheduled task, from one run.

| Change | Without | With | Verdict |
|---|--:|--:|---|
| No `min`, `max`, generator or property on the common path | 69.2 | 66.0 | Kept. `max(a, b)` takes 220 ns here, and a call 50 |
| A run is dealt to one queue, pacing is asked once for a group, and runs share their hot inputs' `Input` | 64.9 | 63.1 | Kept, but for the last, which needed a cache passed through three functions |
| Records are prefetched for a turn's reports and runs | 76.1 | 68.8 | Removed again: see below. It is in 9eceda18 |
| The commonest fields are objects, so that Python reads each in 5 ns and not 20 to 30 | 71.3 | 73.6 | Lost. We had guessed at a gain of 8%. It also costs about 75 bytes a task |
| All four | 73.8 | 60.5 | |
| 0.5 | 71.4 | 22.5 | |

Working a window at a time gained less than we hoped, because there is little to batch. A frame of reports has 3.5
messages with one user, and 1.7 with 600.

**None of that gain showed on a real scheduler.** These are scheduled tasks a second for one user, in turn, on 32 idle
cores of a slower host:

| | The plain port | With the first three changes |
|---|---|---|
| Python 3.11, unoptimised | 12,464, 11,219, 12,938 | 11,835, 10,756, 12,357 |
| conda-forge's Python 3.13 | 11,144, 14,262, 14,371 | 11,029, 16,001, 14,541 |

We think that sharing a core emptied the cache at each switch, and so flattered prefetching. That was C with no gain
to show, so it went. The other two stay, as they only do less. We had also guessed that an optimised Python would be a third
faster. Its medians are 15% and 23% higher.

What is left to try is fewer steps, not faster ones: a report that passes through one function and not twenty, or a
client that fuses more.
