# The latency of one task

`submit(...).result()` had grown from 1.19-1.29 ms in the release (2ceae8e) to 1.48-1.61 ms.

## Where the time went

No single step was to blame. A trace of one round showed about 450 Python calls in the scheduler
against 230, and 220 in the worker against 105. No write to the disk is on the path.

Yet with all processes pinned to one core, and the first three changes below made, both versions
took the same time. Unpinned, even unchanged code ran up to twice as slowly as in the release. Each
process sleeps for most of a round, and wakes on a cold core. Our guess is that the release hid
some of this: it wrote its journal for every task, which kept the scheduler's cores awake.

## What changed

- A dropped tiny result waits up to 20 ms for others. Its release used to precede the next task in
  the client, the scheduler and the worker. At most 64 wait, and any message other than a
  submission or a request for results sends them first, so no question sees a stale hold.
- A module's function is named and serialised without building a pickler.
- A lone task with no inputs goes straight to the worker that its lane would have chosen.
- While a client asks for results less than 4 ms apart, the scheduler polls its sockets instead of
  sleeping. That costs one core for as long, so it needs four usable cores, and yields on each turn.

## Polling

Medians of five alternating runs, in ms, on a busy 32-core virtual machine:

| | Median | Range |
|---|---|---|
| The release | 1.24 | 1.01-1.76 |
| No polling | 1.65 | 1.25-1.79 |
| The scheduler polls | 1.03 | 0.90-1.46 |
| The scheduler and the worker poll | 0.86 | 0.82-0.96 |

Workers don't poll: their cores belong to tasks, and there may be many on a machine.

A poller waits longer than a sleeper for a core that others want, so the first version rested for
250 ms whenever a yield took over 1 ms. On a busy machine it hardly polled: 1.40-2.04 ms against
0.96-1.45 without the rests. The rests were removed.

## The result

`slackwater bench` on a quiet 32-core machine, alternately. Median and range:

| | The release | b49e3dd |
|---|---|---|
| `latency`, ms, six runs | 1.56 (1.52-1.71) | 1.51 (1.28-1.70) |
| `latency` on two cores, ms, three runs | 1.39 (1.30-1.44) | 1.67 (1.57-1.79) |
| `tiny-tasks`, s, six runs | 3.82 (3.64-4.22) | 4.71 (4.24-5.10) |

With two cores, or calls further apart than 4 ms, nothing polls, and a gap remains.

## Many tiny tasks

In `tiny-tasks` the scheduler was the bottleneck, at 39 µs of CPU a task against 30. Windows of 16
tasks a slot made frames small. Tasks under 0.25 ms now get 128, which is at most 32 ms of work. On
a busy machine that took the scheduler from 40-41 µs to 32-35. On the quiet one, alternately:

| | The release | f66203e |
|---|---|---|
| `tiny-tasks`, s, six runs | 3.79 (3.52-5.01) | 4.01 (3.91-4.58) |
| `latency`, ms, three runs | 1.74 (1.64-2.01) | 1.66 (1.58-1.87) |

A worker still spends about 140 µs of CPU on each such task, against 110 to 120.

Routing alike tasks together, and looking for an earlier step once a window, took the core from 87
Python calls and 2,681 bytecodes a task to 73 and 2,444. Version 0.2 has 87 and 2,564. Gathering
workers' reports for 15 ms in place of 3 gained nothing: 40 to 45 µs of the scheduler's CPU either way.

## With a sync on the path

A result now [waits for the disk](appended-commits.md). We timed each hop of 800 trips, on a machine so busy that
0.4 took 3.8 ms and this code 4.8 to 5.2. Medians:

| Hop | µs |
|---|---|
| `submit`, and the start of `result` | 470 |
| Waking the link's thread, and sending | 240 |
| The scheduler takes the task and sends it | 610 |
| The worker deals it | 310 |
| The task process wakes, runs it and reports | 560 |
| The worker reports | 260 |
| The scheduler takes the report, and wakes the journal's thread | 540 |
| The commit; a bare write and sync took 410 | 930 |
| Waking the loop, and answering | 530 |
| The link's thread, and waking the user's | 320 |

A trip makes 229 Python calls in the client and 534 in the scheduler, and no few stand out. So 1.2 ms
on a quiet machine would need both the client's and the scheduler's paths in native code. That was not tried.

We guessed that polling kept the GIL from the journal's thread. Stopping it during a write made the
commit 100 to 150 µs shorter, but whole trips took 3.3 to 3.5 ms against 3.5 to 4.5, and 3.3 to 3.6 with no polling
at all. That is within this machine's noise, so nothing was changed.

A result of over 1 KiB is now fetched while its checksum is written, as only the second answer for it is
final. That too gained less than the noise.

Loops and uneven graphs lose nothing. Seconds, on two workers of two slots, one run each:

| | Now | 0.4 | dask.distributed |
|---|---|---|---|
| A random graph of 600 tasks of 1 to 20 ms | 1.16 | 1.17 | 1.66 |
| 60 rounds of a `map` of 12 | 1.48 | 1.92 | 3.27 |
| 30 steps of descent on a persisted array | 1.00 | 1.20 | 3.74 |
| A chain of 150, each fetched | 0.75 | 1.00 | 2.28 |
| 400 tasks through `as_completed` | 0.95 | 1.01 | 2.92 |
