# Tuned rules that the manual leaves out

The manual used to give every threshold beside the rules that users depend on, and newcomers could
not tell the two apart. It now has guides for what users do, and a reference for limits, timeouts
and formats. The rules below only affect speed, and the figures are of single mechanisms, so they
are kept here, as they stood before 0.5.0. The code has the current values.

## Starting and growing tasks

- If similar tasks' needs differ, a task starts on what the lightest eighth need, and a heavier one
  waits for the rest as it runs. Heavy tasks that take over 3 s are planned for if more than one in
  eight is such.
- A process goes from one modest task to the next on the grant that it has. While many are queued
  and they end quickly, the worker reads their outcomes, and ranks new arrivals, in batches up to
  100 ms apart.
- The restart for memory comes after 6 s, and not 15, if the task had run no longer than that. It
  comes at once if the end of the others would not be enough. A queued task that is not expected to
  fit is tried after 2 s, if the running ones hold little.
- A leak is all that tasks have left in a process but the two largest gains, once that passes a
  quarter of those, and 32 MiB or an eighth of a slot's share. The process is replaced early if the
  leak passes its slot's share of half the free memory.
- Libraries are shared once the slots' copies would pass 1/32 of memory, or some process has yet to
  run a task. A process in which other clients' tasks have left over a quarter of the worker's
  memory is replaced first, unless a task would still have a quarter to spare, or half if its need
  is unknown.
- One very long task keeps those like it from its worker for a while, but it takes a second one to
  call that worker slow.

## Pages and disks

- A result of up to 1 KiB is kept in the worker's heap, until that holds a sixteenth of the cap.
  After that, and up to 4 pages, results lie end to end, in memory and on disk.
- On Linux 6.1 or later, results of 4 MiB or more get huge pages. Smaller ones share them if the
  slack for that is within 1/64 of the cap: from 768 MiB with one slot, and 1,792 MiB with eight.
  Freed heap is kept in huge pages if each slot has 384 MiB or more.
- While smaller results are arriving, up to 1/16 of the cap, or 256 MiB, gets its pages ahead of
  them. The spill file grows up to 128 MiB ahead of its contents, within the spill limit.
- A worker has one writing and two reading threads, and one more of each for every four slots, up to
  8 writers. A spill file that a new worker takes over is checked in idle time, as well as before
  each use.

| Packed data | Share left | GiB/s on a core |
|---|---|---|
| Integers, times, codes and offsets; floats with up to 6 decimal places | 0.25 to 0.5 | 4 to 8 |
| Smooth fields of floats | 0.55 to 0.75 | 5 to 6 |
| Text | 0.45 | 0.4 |

## Bursts of threads

For each of a process's threads beyond six that has a core, 16 MiB is kept clear of results, and
2 MiB is reserved, up to an eighth of the cap. Below 2 GiB a core, an allocator's reserve gets no
huge pages, though `malloc`'s blocks keep theirs. While tasks queue for cores the guard looks up to
six times less often, as they fill memory that much more slowly.

With their signals blocked, 32 threads that took more than there is passed a cap of 256 MiB in 9 of
25 runs, by up to 65 MiB. Held by the gate, they never did. `python benchmarks/overshoot.py 512 2`
starts such bursts on a full 512 MiB node with 32 cores. These are the highest of four peaks, in
MiB. Half of the runs asked for huge pages.

| Threads | Held by the gate | With signals blocked, so by the guard alone |
|---|---|---|
| 1 | 497 | 503 |
| 8 | 497 | 509 |
| 32 | 469 | 483 |

## Copies and exchanges

- Transfers of 32 MiB or more at once are encrypted and checksummed on threads: one each way, and
  one more for every two slots, up to four.
- When clients settle on workers, a worker serves whoever is furthest behind their share, of those
  whose inputs it has. It fetches another's if it has nothing to do, or if that client is behind by
  20 times the copy's time or by 2 s of its share.
- On one machine, a worker that has spilled begins no further output of an exchange while a
  twentieth of its cap is being gathered, so that outputs don't push blocks out of memory.
- A group of a wide exchange goes to whichever site is free next, or to the one that has most of its
  inputs. All sites share the making of lost sources. Among 28 workers, a group has 15 of 6,000
  partitions, or 61 of 12,000.

## Loaded values

- A worker with one slot needs no holder, unless tasks keep changing the value. A holder's stored
  bytes are spilled when memory is wanted.
- An index of nameless integers that repeat out of order, as in a partition of several files, does
  not make a lookup table.
- Once one persisted partition's index has been built, the client's others stay loaded from their
  first use. Each is kept by a task process, for which its tasks wait about as long as a load takes.
  No more are kept once processes hold 60% of memory, or 75% with the results.
- On Python 3.11, reading objects costs about 4 µs and 4 KiB for each page that a process touches
  for the first time, and 1 µs for each page of containers. Finding written pages takes 0.5 ms a GiB
  on Linux 6.7 or later. Otherwise it takes 5 to 25 ms a GiB of containers and arrays, and a process
  with no holder compares them all.
- A new fork costs 10 ms and what it had cached, such as 0.2 s for an S3 client. After a few, forks
  inherit its imports.
- A plain instance takes about 0.4 µs to store, and as long to load. Hashing a class's frame of a
  million rows takes about 1 ms.
- Beside busy threads in the client, fetching large results from other machines has been ten times
  slower.
