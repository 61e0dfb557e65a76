# Sick machines

## The problem

On 14 real machines, one disk at 30 MiB/s took the nightly job from 34 s to 82, where killing that
worker cost nothing. A worker whose tasks took 100 times as long was given more of them. Placement
took every worker to be as fast as any other.

## What we chose

Workers already report their tasks' times, and the rates of their writes and fetches. Each is
compared with the median, so nobody is slow in a cluster that is slow everywhere. The verdict enters
the one estimate, and a slow worker passes on any task that a healthy one would end sooner.

Simulated seconds from `benchmarks/placement.py`, as means of two seeds:

| Scenario | Fault | Clean | Before | After |
|---|---|---|---|---|
| `slow-tasks` | One of 14 has a fifth of its CPU | 11.4 | 13.4 | 12.3 |
| `slow-disk` | Its disk does 30 MB/s | 11.4 | 20.1 | 11.7 |
| `disk-slows` | The same, once it has spilled 400 MiB | 11.4 | 30.4 | 12.8 |
| `shared-disk` | Two of 12 share 3 MB/s | 19.3 | 77.0 | 22.0 |
| `shared-disk-slows` | Two share 10 MB/s, from 6 s on | 19.3 | 63.8 | 23.5 |
| `slow-link` | One of 8 has a tenth of its link, in four shuffles | 8.6 | 32.8 | 14.8 |
| `stuck-worker` | One of 4 takes 100 times as long | 12.0 on three | 20.0 | 12.0 |

A simulated fleet of 300 with six sick machines ran its night in 6,089 s, against 5,972 clean.

## What each part gains

| Part | Scenario | With | Without |
|---|---|---|---|
| A slow worker passes tasks on | `slow-tasks`, `slow-link` | 12.3, 14.8 | 13.4, 17.3 |
| What is queued behind an overdue task is recalled | `stuck-worker` | 12.0 | 20.0 |
| A slow disk is not written ahead | `shared-disk-slows` | 23.5 | 26.1 |
| Results move out of its memory, to peers that may spill them | `shared-disk` | 22.0 | 30.5 |
| What is stranded on it is made again | `disk-slows` | 12.8 | 24.3 |

Moving results out costs 2 s in `shared-disk-slows`, and passing tasks on costs 3 s there: the
peers' disks then have more to do. Shorter runs for a slow worker, and a slower rate for stealing
over a slow link, changed nothing and were deleted.

## Why these rules

- **A slow disk gets no share, rather than a small one.** A worker pulls work until it pauses, so a
  proportion would need a throttle, and whatever it spills must be read back at the same rate. It
  takes growing tasks until its memory is 60% full, and after that only if its disk can keep up with
  them. The throttle was not built.
- **One task is evidence only if it is unheard of**: ten times its longest sibling. Otherwise a group
  with one long task in a hundred would condemn each worker in turn. Other times enter a geometric
  mean, in which it takes two stragglers in a row to pass 2.5.
- **Verdicts lapse**, since a worker that gets no work is not measured. A task's lasts twice its
  time, so a first task that loads a model costs its worker little. A rate's lasts 4 s for each time
  that it is slower, and at most 120 s.
- **A rate must be four times slower.** Workers that share a disk or link measure each other too.
  That margin is a guess: the simulator's rates have no noise.
- **A second run repeats side effects**, so it needs a disk that is eight times slower, at least 5 s
  of reading there, and at most 16 plain tasks that take less time than the read. The first copy
  stays on record until the second is there, and is the result if they differ.

## What is left

- A link is measured only by plain fetches. A gather's many short requests share it, so their rates
  can't be compared with those. A job that only exchanges therefore finds no slow link.
- Blocks that were made behind a slow link stay there. That is most of what `slow-link` still loses.
- A write is measured when it ends. Where 72 workers share a very slow disk, that is late.
