# What limits the night on one machine

After [the last round](night-by-cause.md), three goals were still missed. So we accounted for every
core-second with `perf`, and for idle slots with notes that each worker took after each step. Figures
are single runs on virtual machines of 32 AMD EPYC cores, unless they say otherwise. The same job took
13.4 s on one such machine and 16.4 to 18.4 on another, so compare only within a table.

## Where the time goes

| Core-seconds | 64 nodes, 16.4 s | 4 nodes of 8 slots, 11.8 s | `blocks`, 4.1 s |
|---|---|---|---|
| numpy | 171 | 122 | 13 |
| Task processes' interpreter, with imports | 80 | 46 | 43 |
| Their copies and checksums | 35 | 21 | 4 |
| Their kernel, and the guards | 52 | 28 | 10 |
| Workers | 96 | 32 | 12 |
| Scheduler, client and the yardstick's audit | 26 | 10 | 5 |
| Idle | 50 | 104 | 41 |
| The rest | 15 | 15 | 3 |

The night's functions alone took 6.2 s on that machine, which is 198 core-seconds.

## What limits each goal

| Goal | What stands in its way |
|---|---|
| 64 nodes in 10.4 s | Cores: under a tenth are idle, at the start, the barrier and the end. Interpreters run cold, as 128 busy processes take turns. A worker spends about 1 ms on a task here, and 0.35 as the only node. The disk is close behind: it took 1.6 GiB/s throughout the first half |
| 4 nodes in 7.5 s | The busy core-seconds alone are 8.6 s. Four cores idle throughout, while woken processes queue for others or sleep. The start, the barrier and the tail idle about 8, 22 and 8 core-seconds |
| `blocks` in 3.0 s | The client takes 0.8 s to import `dask.array` and send its first tasks. Then every task process takes 0.7 s to import it too. The tasks themselves take about 2 s |
| An empty task in 80 µs | Met on this processor: 61 to 63 µs, where 0.4 took 316 to 429, in three turns of `benchmarks.worker_cost`. An earlier figure, on another day, was 108; nothing below explains the difference |

The interpreter's profile is flat. After the copy of an input, the largest of our items are the gate's
measurement and handing in the outcome, each 4 to 5% of the time for which a task process holds the GIL. Only moving all of
a task's path to C would change that. We estimate 6% of the night, and did not try it.

**Why 64 nodes write 12 GiB.** Of a node's 256 MiB, the worker takes 22, its guard and slack 11, and the task
process 23. Spilling begins 27 short of the rest. The table and the model take 48, so about 125 of the 300 parts
fit. A node writes about 200, and reads 185 back. No one item is large enough to matter.

## Two faults that were fixed

**The parts that were needed first were all on disk.** After the barrier, one worker did little for 0.9 s but
read. A part that is made while its graph is still arriving has no known user, and such results go to disk
before all others. Four cores did not show it until we slowed the client. Here are the tenths on disk of each 50
parts, in order of use, on one of 2 nodes. X is all.

```text
before  XXXXX0000000000000443433343343334334334344343357X8   967 results written by a node
after   001434434333334343433434343343333443443433334333     842
```

Now, once a later result of the group has a user, the early ones are taken to wait as long for theirs.
On 32 cores the fault put one worker's first 550 parts on disk. These runs of 4 nodes were in turn, on a slow machine.

| | Without the fix | With it |
|---|---|---|
| Slot-seconds of waiting for the disk | 8, 11, 9 | 4, 3, 2 |
| Seconds | 14.5, 13.0, 13.5 | 14.9, 12.8, 12.7 |

The gain in time is within the spread. A worker's early parts may now all stay in memory, so the layout is still not even.

**We have no clean run of 64 nodes with it.** On that machine they took 22.3 and 21.3 s and wrote 11.7 GiB, with over a quarter of
the cores idle, and the disk's queue two or three times its usual length. Earlier code has had such runs too. The next machine's host
took much of its time: 36.0 and 20.8 s without the fix, and 16.6 with it. Another run with it did not end in its
time, and a worker was frozen past its lease. The cores had waited 860 s for the host in that run and the one before.

**A new group drained each window.** A window was judged by the length of the next task, and an untimed task is taken
to be long. So the first sum of each level held back all behind it, until the worker had run dry. Each task that has been
sent now counts as its share of its own window, if the next is untimed and no other client waits. In `blocks` on one node,
processes found the queue empty 56 times, against 82 to 91. The placement scenarios moved by 2% or less.

## What else was tried

Runs differ by more than most of these gains. So half of one run's workers got a change, and we compared
the halves' processor time for a task. That can test four changes at once.

| Change | Task processes' time, on 4 busy cores | On 32 | Why it is not kept |
|---|---|---|---|
| Map inputs of 1 MiB, and don't copy them | -0.5% | -6% | A task that keeps its input would lose its process |
| That, once 32 tasks of the group have let go of their copies | -3% | | The 33rd still might. It was built: see the commit "Try mapping modest arrays" |
| Huge pages for the heap from 256 MiB a slot, not 384 | -4 to -10% | -1% | A task with many small untouched arrays no longer fitted |
| No tidying after a task: timers, zombies, streams | -1 to -7% | | That bounds what C would gain there |
| `SCHED_BATCH` | 0 | 0 | |
| Samples for the profile only four times a second | -1% | | |
| `MADV_COLLAPSE` of resident heap | -4%, or less with huge pages on | | It would copy what forks share |

Whole runs of 64 nodes on one machine:

| Change | Seconds | Workers' core-seconds |
|---|---|---|
| Only those of the halves above | 13.4 | 80 |
| Long windows for tasks of up to 50 ms, not 20 | 12.7 | 72 |
| That, with windows, offers and batches twice as long | 13.4 | 73 |
| No timer slack, so that the yardstick's `sleep(0)` does not sleep | 13.7 | 80 |

None is outside the spread, and the number of steps hardly fell. A small node's window is bounded by its memory.

## Wrong guesses

- **That the yardstick's `sleep(0)` was the cost.** On four cores, the half without timer slack spent 22 to 25% less.
  On 32, slots only waited longer for the disk: 104 slot-seconds, against 12.
- **That imports were slow for the collector.** Without it `dask.array` took 4 to 14% less. To hide the import, workers would have to begin
  it before any task asks, and so before a user's set-up. We did not build that.
