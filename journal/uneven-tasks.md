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

## Leaks

A cache and a leak both leave a process larger. Imports and a model are gained once, but a leak again
and again. So a process's two largest gains count as caches, and the sum of all others as its leak. A
process whose leak is large is replaced between tasks, before anything is spilled. The job above then
spilled nothing, and started no task twice.

## Many slots

A worker starts at most eight Pythons, and forks the rest from the one that has the libraries, as tasks
want them. The job on 64 slots takes 11.6 s. One on 32 slots that each import pandas takes 3.9 s, and 3.5
with `preload`.
