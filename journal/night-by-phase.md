# Where the night's cores go

Tasks had become several times cheaper for the scheduler and the worker, but the night had gained
little on 32 cores. So we read every process's CPU time during runs, sampled what task processes slept
on, and ran `perf` on the whole machine. Figures are single runs, on two virtual machines, whose
answers were not checked. The night's functions alone take 160 core-seconds, or 5.0 s. Writing and
reading 10.5 GiB take 2.7 and 2.3 s.

| Core-seconds | 64 nodes | The same, new machine | 4 of 8 slots | The same, new machine | `anomalies` |
|---|---|---|---|---|---|
| The run, s | 13.8 | 20.4 | 11.8 | 33.1 | 60.2 |
| Task processes | 233 | 283 | 206 | 248 | 959 |
| Their time in the kernel | 39 | 107 | 39 | 191 | 167 |
| Workers | 101 | 148 | 34 | 68 | 263 |
| Scheduler, client and measuring | 24 | 35 | 11 | 28 | 67 |
| Idle | 44 | 66 | 84 | 504 | 404 |
| Taken by the host | 0 | 19 | 0 | 27 | 23 |
| GiB written | 13.4 | 14.8 | 7.1 | 10.6 | 2.4 |

## What limits each

- **A new machine** must get each page from its host. `pwrite` made the arena's pages while it held
  the inode, so a node's slots took turns. A process now makes them through its map first.
- **64 nodes** lack cores: a tenth is idle, much of it between the phases, when the model and the first
  reads push other results out to a busy disk. The interpreter takes about 1 ms a task in the worker,
  and as much in the task process. Neither profile has a peak, which fits [cold caches](board.md).
- **4 nodes of 8 slots** leave 4 or 5 cores idle while parts are made, 6 to 8 while they are read back, and
  more at the start, between the phases and at the end. The disk has only two requests under way.
  Half of the task processes' time is numpy's, a quarter the interpreter's, and 3% spinning on the inode.
- **`anomalies`** spends 570 core-seconds in numpy, which is about what its functions need. Task
  processes add 233 in `memmove`, 104 in the interpreter, 55 in clearing pages and 50 in checksums. Half of
  the workers' time is the kernel's. Four to nine cores are idle for most of the run.

## Making pages first

4 nodes of 8 slots, in turns, with every answer right and no node over its cap. To get new memory for
each run, another process took and held 18 GiB after the one before.

| | `pwrite` alone | Pages first |
|---|---|---|
| New memory, s | 28.5, 28.0 | 18.3, 15.4 |
| Its idle core-seconds | 467, 464 | 144, 109 |
| Memory that had been used, s | 12.6, 12.1 | 12.8, 11.8 |

So our earlier trial, on a machine that had long been running, could not have shown the gain.

## What did not help

We guessed that slots were idle for want of read-ahead. Seconds, one run each:

| Change | 4 of 8 slots | 64 nodes |
|---|---|---|
| None | 11.8 | 13.8 |
| 14 reading threads, for 3 | 11.5 | |
| Windows of 200 ms, for 60, and offers of 60 ms, for 25 | 11.2 | 13.7 |
| The worker's threads switch after 0.2 ms, for 5 | 13.3 | |
| Those three (at 0.5 ms), and inputs brought for 256 tasks, for 32 | 11.0, and a quarter more written | |
| Inputs brought for 6 tasks | | 21.0, and no less written |
| 8 MiB handed to a disk thread at once, for 1 | | 13.8 |

No gain is larger than the spread between runs, so none was kept.
