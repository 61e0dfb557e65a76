# Sick machines

Second runs and suspensions now follow [one verdict](one-verdict.md). The measures that only move work are as here.

## The problem

On 14 real machines, one disk at 30 MiB/s took the nightly job from 34 s to 82, where killing that
worker cost nothing. A worker whose tasks took 100 times as long was given more of them. Placement
took every worker to be as fast as any other.

## What we chose

Workers already report their tasks' times, and the rates of their writes and fetches. Each is
compared with the median, so nobody is slow in a cluster that is slow everywhere. The verdict enters
the one estimate, and a slow worker passes on any task that a healthy one would end sooner.

Simulated seconds from `benchmarks/placement.py`, as means of two seeds. A faster broadcast took
about 0.5 s off the first three after "Before" was measured.

| Scenario | Fault | Clean | Before | After |
|---|---|---|---|---|
| `slow-tasks` | One of 14 has a fifth of its CPU | 10.8 | 13.4 | 11.7 |
| `slow-disk` | Its disk does 30 MB/s | 10.8 | 20.1 | 11.2 |
| `disk-slows` | The same, once it has spilled 400 MiB | 10.8 | 30.4 | 12.5 |
| `shared-disk` | Two of 12 share 3 MB/s | 19.1 | 77.0 | 21.3 |
| `shared-disk-slows` | Two share 10 MB/s, from 6 s on | 19.1 | 63.8 | 20.2 |
| `slow-link` | One of 8 has a tenth of its link, in four shuffles | 8.5 | 32.8 | 14.8 |
| `stuck-worker` | One of 4 takes 100 times as long | 12.0 on three | 20.0 | 12.0 |

A simulated fleet of 300 with six sick machines ran its night in 6,089 s, against 5,972 clean,
with the first thresholds.

## False verdicts on real machines

The first thresholds were guesses: 2.5 times for tasks, and 4 for rates. The simulator's rates have
no noise, so it could not fault them. On 1,000 healthy nodes, 71 to a machine of 8 cores, five
machines were called slow: tasks by 3 times, a disk by 4, links by 4 and 5, and in a join a disk by
9. The nightly job took 77 s against 53 with no verdicts, and copied 158 GiB against 101. We take the
cause to be that a slow worker passed on tasks with their kept inputs, without booking the links.

- The thresholds are now 3.5, 12 and 8, and a machine is judged by its workers' upper quartile.
- A worker's own rate falls with the number that write beside it. So a disk is slow only if the
  machine also moves few bytes in all.
- A task whose inputs are on a slow worker leaves only by stealing, unless tasks take ten times as
  long there.

## What each part gains

These were measured with the first thresholds.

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
  mean, in which it takes three stragglers in a row to pass 3.5.
- **Verdicts lapse**, since a worker that gets no work is not measured. A task's lasts twice its
  time, so a first task that loads a model costs its worker little. A rate's lasts 4 s for each time
  that it is slower, and at most 120 s.
- **A second run repeats side effects**, so it needs a disk that is 16 times slower, at least 5 s
  of reading there, and at most 16 plain tasks that take less time than the read. The first copy
  stays on record until the second is there, and is the result if they differ.

## A slow link in an exchange

With one of 14 machines held to 200 Mbit/s, a join of 126 GiB gave no answer in 60 s, where it takes
38. Nobody was called slow. Every output needs a piece from every machine, so all readers' rates fall
together. One worker was also declared lost, as its heartbeats queued behind its pieces.

The cure has three parts. Readers say whom they are waiting for. Bytes that arrive from a worker count
as a sign of its life. And the blocks behind a slow link are made again, if all the other slots can do
that sooner than the link can send them. We tried three ways to reach the verdict, on real machines:

| Design | The join, with the slow link | With no fault |
|---|---|---|
| A request takes 8 times as long a byte as from other machines, twice running (`04069ff`) | 41.0 s | `sessions` remade 267 tasks. The join on 1,000 nodes condemned most machines, remade 74,874 tasks and gave no answer in 120 s |
| Also, the reader has nothing else to wait for, and the machine draws far more complaints than others (`71174c7`) | Not run | `sessions` remade 213 tasks. That join condemned one machine, remade 28,248 tasks and took 109 s |
| **Readers wait for it, and it sends under a fifth of what most machines have managed** | 46.6 s | `sessions` remade nothing. That join condemned two machines for a while, and remade 49,387 tasks |

Our wrong guess was that a request's time measures the link. Each reader keeps a fixed number of
outputs under way, so requests pile up at whichever machine is slowest, even if only by a little. What
a machine delivers while it is waited for does not have that fault, and the same test already guarded
verdicts on disks.

That holds only if all that it sends is counted, as it leaves. The simulator counted no whole copies, so
a healthy machine whose link was full of them was condemned (seed 74813). A real worker counted each
request at its end, so a link that large copies shared could look idle for seconds too. Both now count
as they send.

A machine with 72 nodes can still be swamped for some seconds, and the blocks of a second hop are dear
to remake. So remaking may cost no more than the readers have already waited for that machine.

In the simulator the remade blocks at first changed nothing, since the new directory still named
the slow machine's copies. With a healthy holder preferred, a shuffle with one link 100 times slower
took 26 s, against 147 before and 20 clean.

## A disk that slows while it is only read

`sessions` takes 35 s. With one disk held to 30 MiB/s from halfway, it gave no answer in 75. Only
writes were timed, so the machine was found by its readers, and its link was blamed. Its blocks were
made again. But the outputs that it had already spilled stayed, and by the time they were wanted the
exchange was gone, so that remaking one meant remaking every source.

Workers now report for how long readers waited for their disk. If that is always, the verdict is on the
disk, and everything needed that lies on it is remade at once, while the exchange still exists. The
job then took 40.1 s.

## A slow disk that nobody named

In the fault harness's seed 7163, three of five workers share a disk that drops to 3 MiB/s after they
have spilled 400 MiB. The nightly job was reported as hung, but it crawled: a task every second or two,
and 69% done after 134 s. The measures were wrong in three ways.

- One of the three had reached its spill limit, and went on reporting 1,129 MB/s from its only write.
  The upper quartile of three is the best of them, so the disk got no verdict. Now a rate that is 5 s
  older than its machine's latest counts as no better than the best recent one there.
- Outside an exchange only writes were timed, and a worker that only read reported its old rate, or
  none. Reads now count too, in lots of 8 MiB or 0.5 s, so that one late read weighs no more than one
  late write.
- A fetch's time included its wait for the holder's disk. So the healthy machine's link was called
  1,525 times slower, and every copy looked dear. The holder now says when it sends from its disk, and
  such a fetch is not timed.

| The seed, on a busy machine | Outcome |
|---|---|
| Before | Unfinished after 134 s, and after 200 s in a second run |
| The first change alone | Whole runs of 69 and 77 s, and one unfinished after 134 s, in which the disk was mostly read |
| All three | The job took 17, 18 and 22 s |

The other two changes were not measured apart. The simulator had shown none of this in its scenarios, as
its fetches report the link's true rate. Old rates are capped only for disks, since every worker that is
given tasks goes on fetching. `faults/stranded.py` follows the same rule. The thresholds have not been
tried again on a large real cluster since reads began to count.

## The last worker at a barrier

The simulated fleet of 2,000, with its usual faults and 40 sick machines, took 7,567 s. It kept pace with
the clean night except at the barrier and at the end, where for minutes one task ran at a time, always
on a machine with a fifth of its CPU. The worker that ends a stage is the slowest, and it had the first
free slot when the next task became ready. So it ran every level of the tree of totals. It had no
verdict: that takes six such tasks, and its own times soon became its group's.

- A worker whose tasks have lately taken 1.5 times as long goes last among free workers. That is no
  verdict, and need not lapse, since it loses only tasks that others are free to run. A verdict that
  lapses leaves a worker in this state.
- A slow worker passes on a task with its kept inputs, if that saves 100 times as long as the copy takes.

| Workers | Clean | Sick, before | Sick, after (`c6f46e6`) |
|---|---|---|---|
| 300 | 6,005 s | 7,066, 1.18 times | 6,339, 1.06 times |
| 300, seed 7 | 6,005 s | | 6,087, 1.01 times |
| 2,000 | 6,069 s | 7,567, 1.25 times | 7,119, 1.17 times, which **misses** 1.15 |

The others are seed 1, and all have both changes together. Each has a test in `tests/scenarios/test_sick.py`, which took
45 s and 118 s before, against limits of 28 and 84. No scenario of `benchmarks/placement.py` moved by more than 0.02 s.

Always giving the next task to another worker would need no measure. It was not built, since a chain of
short tasks would then lose its worker's caches at every step.

On 2,000 workers the barrier still costs about 750 s. Half of the sick machines fall sick some 150 s
before it, and keep the tasks that they have begun. After that, two with no verdict still ran
step after step. We take the cause to be that a group's time follows its last few tasks, and at a stage's end
those are all from slow workers. So we tried discounting a lagging worker's times before they are learnt.
In six short nights on 300 workers it gained in three and lost in two, by at most 5%, and `slow-tasks`
went from 11.8 s to 12.4. Passing over lagging holders of a hot input changed nothing. Neither was committed.

The night's end costs 300 s more, as slow workers begin long chains just before the others run out of
work. Most of them had no verdict then, perhaps because one lapses after twice the latest task's time,
which may pass while longer tasks run. Letting it stand while its worker is busy is the next thing to try.
Only a second start elsewhere would help a task that has begun, and that repeats its side effects.

## Second runs need more proof

A healthy machine that is swamped can't be told from one with a slow link, except by waiting. So blocks
are now remade only after 60 s at a fifth of the usual rate or 20 s at a sixteenth, or for a disk that
its own workers have timed. With the second rule alone, a shuffle with a link 20 times slower took 216 s
against 13 clean. See [that bug](bugs/healthy-machines-have-tasks-remade.md), and the one about
[a slow disk's last tasks](bugs/slow-disk-holds-last-tasks.md).

## What is left

- A machine that falls sick just before a barrier keeps the tasks that it has begun.
- A disk that is under 4 times slower, or a link under 5.5, is treated as healthy. Up to a verdict it
  [lags](bugs/somewhat-slow-machine-sets-the-pace.md), which has only been simulated.
- On 1,000 real nodes at `6757c70`, one disk of 30 MiB/s took the night of 8 MiB parts from 41.8 s to
  70.4 and 120. In the shorter run the disk was found within 12 s, and 99.8% of the tasks were done by
  52 s. The rest of the time went on one or two tasks at a time. We did not find what they waited for.

## The rules in detail

### Broken and slow machines

| Failure | What happens |
|---|---|
| Its network is congested | Any byte counts as a heartbeat. It counts as silent only after three round trips, up to 20 s, or after 20 s if its machine has lately lost packets and recovered. If its [lease](../docs/reference/promises.md#leases) expires meanwhile, its tasks start again, and its next leases are longer |
| Nobody can read from it, though it reaches the scheduler | After 12 s, a needed result is recomputed elsewhere, and the worker is suspended. If the new result differs, tasks [wait for the original](../docs/reference/promises.md#when-a-recomputed-result-differs) |
| It can't fetch from anyone, even the scheduler | After 12 s its tasks go elsewhere, and it is suspended |
| Tasks fail on it that succeed elsewhere, as when it lacks a mount | A task with no `retries` fails. A retry goes to the machine where the task has failed least. Once 4 such tasks have succeeded elsewhere, or 64 have failed while similar ones succeed, the worker is suspended for that user. If that happens to two users, it is suspended for all. `status`, the log and the report name it |

A worker whose tasks or network are several times slower than most passes on the tasks that others
would finish sooner. A slow network is also left out of shuffles. The worker gets its share back
when it recovers.

A worker with a slow spill disk [pauses](../docs/reference/memory.md#spilling-and-pausing) until the disk catches up.
If the disk is 4 times slower than most, it passes on the tasks that would outrun the disk. At 12
times, it keeps only what fits in memory, and takes no task that it would have to make room for.

[The manual](../docs/reference/promises.md#sick-machines) says when a result there is made again.

A disk is measured by its reads and writes, once they end or have taken 3 s. So a disk that has
recovered counts as slow until they show otherwise, for at most 120 s. A worker that has not used the
disk for 5 s counts as no faster than the best of the workers there that have.
