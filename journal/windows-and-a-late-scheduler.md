# Windows that cover a late scheduler

## The problem

On 2,000 real workers the scheduler's machine lost 45% of its cores to its host, and the scheduler was saturated. Workers' cores were 35 to 50% busy while
they read, with gaps of 0.5 to 2.5 s between tasks. A window was full by count: results of 90 MiB allowed one queued task, and that was often a total of 0.07 s.

## The design

Each tick times the round trip: how long reports wait to be read, and workers for their turn. The longest lately counts, from 0.2 s up to 3, in a
cluster of 50 workers or more. A window that is full by count then takes further tasks until it holds that many seconds of work, up to 12 for each slot.
It takes none that would copy more than a 32nd of the worker's room, none that is `once`, and none while another client waits.

## Figures

`python -m benchmarks.wide_lake`, with 2,000 stand-ins and the scheduler on a third of a core. One run each:

| | To the model | The night | The scheduler's CPU |
|---|---|---|---|
| Before | 61.1 s | 96.5 s | 31.7 s |
| After | 53.3 s | 86.8 s | 27.9 s |

The night then takes three times the scheduler's CPU, so no worker's gap is left to close. The saving in CPU is taken to come from fuller frames.

At first a group that had not been timed counted too. Its tasks are taken to last 0.1 s, so each worker was sent 12 of its 24 reads at the start.

## Not done

A short task is still sent only once its input is on record, so it waits a round trip for that. Its worker has other work meanwhile.
