# Uneven tasks on healthy workers

## The problem

Three kinds of ordinary work left slots idle, or cost running tasks a second start.

- Where 1 task in 100 needed 400 MiB and the rest 10, each was admitted by its group's greatest need.
  The job took 40 s with 11 of 16 slots idle, against Dask's 12.
- Tasks that each leaked 8 MiB pushed real data to disk, and then running tasks were stopped.
- A worker started a Python for each slot, and each imported for itself. With 64 slots that wait on
  storage a job took 26 to 34 s, against Dask's 13, and 128 slots did not fit in 1 GiB.

## Rare heavy tasks

A task now starts if its group's *usual* need fits, and a heavier one waits at the gate for the rest.
Waiting is cheap beside short tasks, so the usual need is that of the lightest eighth. Beside tasks of
over 3 s a wait can end in a second start, so the usual need also covers all but an eighth of those.

Tasks of 1 s on two workers of 8 slots and 1 GiB, as multiples of the best packing. The light ones take
12 MiB. Each is one run on a busy machine, with second starts in brackets.

| Heavy tasks | By the greatest need | By the usual need |
|---|---|---|
| 1% take 400 MiB at once | 2.95 | **1.06** |
| 10% | 3.57 | **1.21** |
| 30% | 3.09 | **1.80** |
| 10% grow to 400 MiB in steps of 4 | 3.62 (1) | **1.36** (1) |
| 30%, likewise | 3.18 (2) | **2.58** (4) |
| 10% grow to 700 MiB | 6.90 (6) | **1.97** (7) |
| Log-normal, up to 500 MiB | 2.14 | **1.16** |

The target was 1.15 for any mix, and only rare heavy tasks meet it. Nothing tells a heavy task from a
light one before it runs. So when many are heavy they collect in the slots, waiting, and the light ones
behind them can't start. Those that grow in steps also each hold part of what the oldest needs. Lending
a waiting task's slot to another would cure the first, and was not built.

That best packing leaves out the time to fill the memory. So the rules were chosen on the worker's state
machine alone, in virtual time, where the floor includes it: 200 tasks of 1 s on 8 slots and 1,000 MiB,
with light ones of 10 MiB that, like the heavy, grow 16 MiB every 10 ms.

| Rule, each on top of the last | 30% take 400 | 50% | 80% | 30% take 700 | Log-normal | Even, 10 to 300 |
|---|---|---|---|---|---|---|
| By the greatest need | 2.73 | 1.85 (4) | 1.23 (10) | 2.46 (9) | 2.64 | 2.03 |
| By the usual need | 2.19 (42) | 2.13 (91) | 1.49 (116) | 1.38 (86) | 1.02 | 2.24 (7) |
| A growing task claims up to 8 times its growth, if a sibling needed that | 1.43 | 1.96 (4) | 1.72 (17) | 1.16 (38) | 1.23 | 3.29 (1) |
| None that may be heavy starts while one waits, or is lent what a heavy one may need | 1.20 | 1.20 (5) | 1.27 (11) | 1.04 (10) | 1.17 | 2.20 |

Claims alone did little, because seven waiting tasks held the room that a second heavy one needed, much
of it lent without their asking. Tasks that take their memory at once came to 1.00 to 1.14 in every
two-size mix, and 1.25 in the even one. Growing tasks in the even mix are a little slower than before.

With all those rules, on real processes, tasks that grow in steps still miss. The timeline shows why:
while the oldest waits for a task to end, younger ones take what is free in small bites, and then each
holds a part of what the next one needs. We tried keeping that memory for the one that waits. These are
120 tasks of 1 s on 8 slots and 1 GiB, with two seeds, on a busy machine. The floor includes filling, and
supposes that tasks can have 860 MiB. Second starts, of both seeds, are in brackets.

| Rule, each on top of the last | 10% grow to 400 | 30% | 10% grow to 700 | Even, 10 to 300, at once | Even, growing |
|---|---|---|---|---|---|
| **As above** | 1.59, 1.49 (3) | 1.99, 1.92 (15) | 1.60, 1.56 (16) | 1.62, 1.63 | 2.43, 2.39 (2) |
| A waiting task keeps its claim, and its waits don't count as growth (`81ae56b`) | 1.56, 1.40 (2) | 1.77, 1.72 (4) | 1.81, 1.49 (18) | 1.55, 1.52 | 2.20, 2.20 (3) |
| A task has stopped growing after 0.2 s, not 0.5 | 1.51, 1.44 (3) | 1.67, 1.57 (6) | 1.52, 1.63 (19) | 1.37, 1.29 | 1.88, 1.92 (1) |
| A task claims for itself only what it asks for | 1.74, 1.55 (4) | 1.84, 1.75 (15) | 1.91, 1.68 (22) | 1.50, 1.39 | 1.96, 1.83 (3) |

None comes near 1.15. The second row gains a tenth at most, for one more rule. The third gains more, but
only by taking a short pause for the end of growth, which lets a younger task into room that the older
still needs. So none was kept. The limit is that the worker can't tell a task that has stopped growing
from one that has paused, or how far one will grow. Users who know can say so with `resources`.

## Leaks

A cache and a leak both leave a process larger. Imports and a model are gained once, but a leak again
and again. So a process's two largest gains count as caches, and the sum of all others as its leak. A
process whose leak is large is replaced between tasks, before anything is spilled. The job above then
spilled nothing, and started no task twice.

## Many slots

A worker starts at most eight Pythons, and forks the rest from the one that has the libraries, as tasks
want them. The job on two workers of 32 slots takes 11.6 s, against a floor of 10. One on 32 slots that each import pandas takes 3.9 s, and 3.5
with `preload`. On 1 GiB, 128 slots ran six rounds of 1 s in 7.5 s. With pandas in each, 80 fitted at
once and the job took 13.8 s, with no second start. Forks that are already idle when a job first imports a
library still each import it.

## Other uneven work, checked again

Single runs on a busy machine. Of 120 tasks on a table of 5 million rows, none built its index. A threaded
native program took 0.32 s in a task and 0.34 outside. On one worker of 8 slots, `lookup` took 4.2 s
against Dask's 9.0 with a dict of 512 MiB, and 24.8 s against 17.3 with one of 2 GiB. Nothing here changed that job.
