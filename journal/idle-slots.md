# Idle slots in TPC-H

On workers of 4 slots and 2 GiB, slots ran tasks for 8% to 38% of the time in queries with joins.
We suspected grants that tasks never used. A log of every start, grant and replacement on one
worker showed four other causes. Unless said otherwise, figures are single runs at scale 5 on two
such workers, on a busy 32-core virtual machine.

## Four copies of pandas

Each task process held 106 MiB of imports, a fifth of the worker in all. The worker replaced idle
processes to get that back, and each new one then spent 0.8 s on importing. Now one process imports
what tasks do, and task processes are forked from it: they hold 3 to 25 MiB of their own.

A process says so as it *begins* an import, so the shared copy is ready about when its own is.
Only listed libraries are shared. Importing anything else ahead of a task could miss a variable
that the task sets first, or start threads that a fork loses.

## Page faults

The kernel took 41% of all CPU time. Seven queries at scale 1 in one process, by allocator:

| `malloc` | User, s | Kernel, s | Faults | Peak, MiB |
|---|---|---|---|---|
| Trims at 64 KiB, as under Dask's nanny | 4.49 | 4.67 | 2,015,000 | 619 |
| Maps blocks from 32 MiB, as before | 3.75 | 0.63 | 234,000 | 732 |
| The same in huge pages | 3.61 | 0.60 | 15,000 | 783 |
| Keeps everything | 3.58 | 0.08 | 9,000 | 802 |
| Keeps everything in huge pages | 3.45 | 0.11 | 700 | 778 |

So the heap is kept, in huge pages, which also make it cheap to give back and take again. Kept heap
must not cause spilling or hide what a task needs, so the gate counts it, and a thread trims it when
the worker asks. An allocator of our own for large blocks would count exactly, but glibc's heap would
still need trimming beside it. Counting by estimate had a price: see
[waiting-for-memory.md](waiting-for-memory.md).

With shared libraries, and [older tasks growing first](waiting-for-memory.md), this took the
geometric mean of the 22 queries from 1.55 s to 0.88.

Where a virtual machine's host has taken free memory back, a first touch cost 1.0 to 1.5 s a GiB in
huge pages and 0.4 in small ones, which found scraps that the host had not taken. A cluster's first
query pays that, and the rest gain.

## Slots took turns to store results

`pwrite` locks the arena's file. Microseconds a MiB, for results of 32 MiB:

| Method | One process, reused pages | Six, reused | Six, new pages |
|---|---|---|---|
| `pwrite` | 186 | 1,156 | 2,146, and 1,619 to free them |
| A map | 200 | 390 | 1,582, and 516 |
| A map in huge pages | 72 | 148 | 375, and 20 |

Huge pages had been tried from 16 MiB with no gain, but on one-slot nodes
([large-results.md](large-results.md)). They now begin at 4 MiB, and the kernel is asked only for
those that are absent, since asking interrupts every core. With 16 MiB parts on 8 slots, `nightly`
went from 4.9 s to 3.4, and its tasks' kernel time from 9.4 s to 1.5.

## Too few, too large tasks

When only some columns are read, Dask joins three to five files into a partition. That made 20 tasks
of 600 MiB for 32 slots, and joining was 21% of their time. Undoing it would change partitions, and
so sums of floats. It is undone only where nobody can tell:

- Row-by-row operations up to a filter run on each file, and what passes is joined. If the files'
  types differ, the task starts over in Dask's order. Joining fell to 4% of tasks' time.
- A shuffle takes each large file as a source of its own, in the same order. Eleven queries on four
  workers went from 1.43 and 1.35 s to 1.02 and 1.01, in turns. Here no task sees all the files. If
  only some have nulls in an integer column, an output that gets no row from those stays integer.

## The result

Scale 20 on 8 workers of 4 slots and 2 GiB, on a quiet machine. Each figure is one run on a new
cluster that had imported its libraries. The two systems' answers agreed.

| | Slackwater | Dask |
|---|---|---|
| Queries answered within 20 s of the cluster's start | 22, in 0.6 to 6.1 s | 14 |
| Speed on those 14, as a geometric mean | 3.5 times; from 2.0 (Q18) to 17 (Q6) | 1 |

With 12 GiB, no query but Q1 ran more than 1.26 times as fast. Q1 ran 1.56 times as fast, against an
aim of 1.5: its filter keeps nearly every row, so three of its tasks don't fit in one worker at once.

## Wrong guesses

- Unused grants mattered little, though a waiting task now takes them back before anything is spilled.
- The client's 0.1 to 0.3 s a query is Dask's optimiser. Our own part is a tenth of it.
