# Spare runs: making a kept part again for a late machine

## The problem

[On 2,000 workers](where-the-time-goes.md) the scores' tail took 18 to 28 s. A machine scores ten parts a second and its link carries one,
so [levelling](levelling.md) can shed a tenth of a slow machine's work. On 21 real machines, one lost half its cores to its host and ended at 92 s,
where most ended at 69. Reading one of its files again takes 1.5 s anywhere, and needs no link.

## The design

`placement/tails.py` foretells each machine's end from its workers' paces. Help begins for a machine whose tasks take 1.25 times as long as on
most, if its backlog is seen for 1.5 s to shrink so slowly that it will end 15% and 2 s late, even with what its link can carry.
Early and idle workers then make the parts of its last tasks again. A task stays where it is until the new copy exists, so it runs wherever it
can start first, and only once. While that goes on, the group's parts cross no link.

`tasks/spare_runs.py` does the runs. The result stays ready and its task finished, and the run is on record as a stray. So its report is
judged as any other copy is: it counts if it has the first run's checksum, and is deleted if not. No state changes, so there is no
path on which a second draw or a replaced file could undo, fail or mix with anything.

- It asks `would_repeat_effect`, like every optional second run. A task gets none if it left any trace, has children, is tied or reserves. A command on a plain
  socket is such a trace, though it marks no task. Nor does a `repeatable` one, which has no fence.
- A group gets one run until that has matched, and none once more than a fifth have missed. So a random task, or one with an effect that can't be
  seen and a value that changes, runs once too often and not hundreds of times.
- A hot input that was released is made again by the ordinary path, under a hold. If that run fails or differs while only the hold needs it, the
  run does not count and the hold goes. Ordinarily a different table would replace every part.
- A run that holds up its worker's own tasks for three times the usual, or that nothing needs, is stopped. So is such a run of a hot input.

## Figures

`python -m simulator.fleet_lake`, with 32 machines of 8 workers whose speeds differ twofold. Two slow down 1.5 to 2.5 times more while they
score. Seconds of scoring for seeds 1 to 4, where evenly busy slots would take 20 to 22 at the first speeds:

| Design | Links of 100 MB/s | Of 40 MB/s, which is what a real late machine shed |
|---|---|---|
| Before | | 48.7, 47.5 |
| Levelling also bounds what is on its way to each machine | 26.1, 29.0, 48.5, 30.3 | 33.7, 37.5, 53.9, 40.1 |
| And spare runs, on busy early workers too | 24.2, 25.9, 30.1, 25.4 | 29.3, 32.1, 33.7, 31.9 |
| And no part is copied meanwhile | 24.0, 23.3, 27.7, 23.6 | 24.8, 25.8, 30.2, 26.4 |
| And only a backlog that is seen to be late begins it. **Chosen** | 23.5, 23.3, 26.4, 24.4 | 24.9, 26.3, 29.8, 31.0 |

From 90% of the machines to the last then takes 0.2 to 2.1 s, and 2 to 7% of the parts are read twice. Other changes to the shuffle and the broadcast
came in between the rows. On 250 machines, with one seed, scoring fell from 42.3 s to 31.1, and its tail from 7.1 to 2.3. With all later changes they are 27.4 and 2.0.
No real fleet has shown the gain yet: on 21 machines none was slow, and on 2,000 the scheduler was saturated and the table came late. The reads' tail is
0.6 s there, since workers take reads as fast as they end them. So nothing was added to spread the parts by speed. A forecast takes the scheduler
about 6 ms at that size, once in 0.8 s, and twice as often while it helps. Nothing is added for each task or report.

With one of 16 machines' disks 100 times slower from the barrier on, scoring took 112 s, and takes 28.

## What failed

- **Only idle workers help.** The table then had to reach them after they were idle, over links that were full of levelled parts: 46 s against 49.
- **The table in a lane.** Workers take from lanes only when their backlogs are empty, so it was made 14 s late. It is now steered to an early worker.
  Doing the same after a lost machine made the simulated night no shorter, so it was left out at first. On 2,000 real workers a machine was then lost,
  its parts' index waited 17 s in a lane, and the spare runs waited for it. Any hot result that is made again now goes to a backlog.
- **Each helping machine makes its own table.** That needs no link, but has two runs of one task at once, which the promises rule out.
- **Trusting the forecast.** Where slots are lent it is up to 1.7 times too long. On 21 even machines it had the table made again 4 s before the end, for nothing.
- **Helping any late machine.** With even speeds and uneven parts it gained too. But a finished task would then run twice in a healthy cluster.

## What it costs, and what is left

A finished task can now run again on a machine that is only a quarter slower than most. It is one that was seen to write nothing, and to send nothing but plain reads.
Only a task with one large input is helped, and only if that input's own inputs are hot or tiny. A part that comes from a shuffle, or from another
released part, still waits or is copied. Nothing is helped while users contest the slots, or the cluster is three quarters full.
A task that has begun stays, unless its machine [crawls](crawling-machines.md).

## The sixteen tasks

The first run on 2,000 workers made the table, its index and 14 reads again as the scores began, with no worker lost. That build had two ways to do
so: for a worker that nobody can read, and for a sick disk. The first suspends the worker, and the log has no pause. So it was the second. A slow
disk in the simulator gives the same order: the table, and then that machine's reads. The reads ended 14 s later because they waited in a lane
until the first backlogs were empty. The workers had dropped the table because the last read had released it. That run kept no decisions, so this
is by elimination.
