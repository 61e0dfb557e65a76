# Gathers, inventories and recovery, in slices

## The problem

Each of these was one turn, in which the scheduler renewed no lease and answered no one.

| On four cores of a busy machine | Before | After |
|---|---|---|
| A worker returns with 200,000 results: longest turn | 0.87 s | 0.01 s |
| The same: until the view is right | 1.19 s | 0.26 s |
| A `gather` of 200,000 beside 29 busy programs on the scheduler's core | Never ends | 31 s, with no task held still |
| The end of recovery, with a million tasks: longest turn | 1.3 s | 0.09 s |

All are now chores. `Chores.spend` gives a turn one allowance, so a small request is done at once,
and 250 workers that are lost together are divided as one.

## A gather

Its values must be of one moment. Having every loss tell the open gathers would put a hook in the
hottest transitions. Marking results as delivered while waiting for the rest would turn harmless
recomputations into errors. So one pass reads all values, and a second finds each checksum unchanged
as it delivers. If one has changed, it starts again, and those already passed stay delivered.

With slices alone the loaded gather took 73 to 80 s, and its client reconnected six times. Clients
were pinged every 80 ticks, and ticks were then 30 times as slow. Pings now go by the clock.

## An inventory

Letting the worker join first, with its copies following, was rejected: its runs must be judged
after its copies, and a retirement would find it empty. So its record holds copies before it is a
member, and its earlier incarnation stays a member until then, with no new work. Afterwards that
one's copies are struck in slices, as a lost worker's are.

A dead holder on record is like one whose death has not been noticed, with one exception, which the
simulator found (seed 1000287 at the time). A restarted worker was told to fetch from its
predecessor, at its own address, and waited for ever for its own relay. No dead holder is a source now.

| Step | Until the view is right |
|---|---|
| Slices, and a short test for a further copy of a ready result | 0.51 to 0.57 s |
| That test in C, and one pass fewer in the worker | 0.26 s |

Of that, 0.18 s is the worker listing its copies in Python. So one policy cycle is enough for about
200,000 results on a worker, and the time grows in proportion. Judging pages as they come would hide
the scheduler's 0.09 s, but the greeting that says whose they are comes last.

What it costs: between slices, a task may start again although its original is in a later slice,
as it would have if the worker had been that much later.

## The end of recovery

Its steps leave the records in disagreement until the last. Making each one safe to interleave would
be a second recovery to get right. So events wait, as they did behind the one long turn, and only
leases are renewed between slices. The metric of stalls still counts the whole wait.

## Retry, restart and the rest

The longest turn in `benchmarks/scheduler_stalls.py --tasks 500000`, on a loaded machine:

| Case | ms | How |
|---|---|---|
| `retry` | 16 | A chore, which its client's next change waits for. Nothing is wanted until every heir is cleared, or it would inherit the old failure again |
| `restart` | 10 | Likewise. One that a crash cuts short is sent again |
| `rebalance` | 65 | Planned in slices, with a heap in place of a search of all workers for each result |
| `has_what`, after a rejoin | 52 | Encoded in slices. A queue drops its departed tasks in one pass |
| A task of 500,000 inputs | 83, from 217 | Its holder is chosen from a sample |
| Undoing | 3,600 | **Not divided** |

We first treated a retry so too. But its first slice was journalled without its number, so after a crash one
retry ran a `once` task twice. The tasks' own failures and that number now go in one slice, which grows
with how many tasks raised.

Undoing must void every checksum that came from the old bytes before any is shown to a user. Going
from the leaves would keep each step consistent, but they would be made again meanwhile from what is left.
