# Giving each freed slot to whoever is furthest below their share

## The problem

At weight 1,000, 2 s of a user's work took 25 s beside another's 8 s tasks, and 4 s of tasks with `resources=` took 43 s.
A worker's window took from the user with the fewest tasks out for their weight. That has four faults.

- The choice was made a task early, as the queue was filled, and the chosen task then waited behind someone else's.
- A user with none out always won, so twenty users of weight 1 outweighed one of 1,000.
- A window holds many short tasks and few long ones, so long tasks won.
- A worker looked only at its own backlog and the lanes. A task with resources is sent only once the last has ended, and by then the slot had gone.

## Options

| Option | Outcome |
|---|---|
| Have each worker order its queue by user | Not built. It knows neither the other workers' slots nor the tasks that wait for resources, and every task would pay |
| Queue nothing while users contend | Not built. A round trip and a choice for every task |
| Kill a lighter user's tasks | Not built. A running task may have had effects, and nothing shows that it won't |
| A tenant for each worker | Chosen. Only its tasks queue there, at no cost. Once a cycle, four workers lose their tenants for each slot that is due to someone else, and the first slot to come free is awarded |

Users of one weight whose tasks are about equally short are one *party*, within which counting is fair, and settling works as before.
With one party there is no contest. The worker is unchanged.

Whole slots go by what each party holds now. Only the last fraction of a slot goes by an account of slot time, since
an account alone would repay a few seconds' debt with every slot for an hour-long task.

## What the least promises

Being served first is not enough: at each barrier the night would give every slot to long tasks, and wait a round to get them back.
Slots that are always reserved would idle all day. So they are kept while the user has tasks running, and for 10 s after.

## Figures

`python -m benchmarks.shares`, in the simulator: mean slots of the user who was worst off.

| Scenario | Due | Before | Now |
|---|---|---|---|
| `night-comes`, to 8 s tasks | 4 | 2.78 | 4.00 |
| `crowd`, of 20 light users | 7.84 | 0.36 | 7.96 |
| `resources` | 2 | 0.18 | 1.99 |
| `resources-brief` | 2 | 1.44 | 1.93; 1.45 until such a task passed the tenant's queue |
| `one-gpu`, at weight 3 to 1 | 0.75 | 0.12 | 0.74 |
| `equal-gpu` | 0.5 | 0 | 0.47 |
| `lengths-wide`, 10 ms beside 2 s | 4 | 0.41 | 3.71 |
| `turns`, five users on two slots | 0.4 | 0 | 0.38 |
| `partitions` | 6 | 3.55 | 6.00 |

On real processes the two cases above take 9.0 s, of which 7 are the tasks already running, and 5.1 s.
Six scenarios of `benchmarks.thrash` copy as much as before or less. Six users with tables and 1 s tasks refetch 72 MiB in a minute, where they refetched none.

## What a contest costs

`benchmarks/scheduler_alone.py --workers 250 --slots 8`, one run a cell on four cores of a busy machine: the scheduler's µs a task / GiB copied / seconds.
Runs of one version differed by a quarter in the first figure. The first two rows predate other savings in the scheduler.

| | 3 users of weights 1, 1.5 and 2, 50 ms | 50 equal users, 400 ms |
|---|---|---|
| No contest | 22 / 6 / 16.8 | 84 / 18 / 23.8 |
| First version | 26 / 28 / 18.8 | 118 / 22 / 24.1 |
| No contest | 17 / 6 / 16.6 | 59 / 19 / 24.1 |
| Stealing only small or stuck inputs, and recalling only long tasks | 20 / 19 / 17.3 | 92 / 20 / 23.6 |
| And a party keeps what it is due | 18 / 16 / 17.8 | 79 / 17 / 23.9 |
| And users due 16 slots share a party up to 2 s | | 68 / 17 / 24.4 |
| And those share one whatever their weights | 17 / 6 / 16.4 | |

An award takes about 45 µs. I expected few, but parties that were all near their dues kept taking slots from each other, and most workers
had no tenant. A contest among comparable weights cost copies; my guess is that a user's results gather on its own workers, and must spread when another's job ends.
In the second column a small job's p99 fell from 3.5 s to 1.7.

The last three rows also let a party keep a sixteenth beyond its due. That starved anyone who was due less than the sixteenth
(`few-of-many`), so it is gone.

At 16,000 slots a whole census took 100 to 160 ms, so a cycle now looks at 1,500 of them. While reports linger, users of one weight
with tasks of up to 2 s are one party, as 600 alike users had kept crossing the bounds.

## What is left

- While reports linger, a chain of tasks of under 2 s may share a party, and then waits for another's task at each step.
- The heaviest user's brief chains can go ahead on another's worker uncounted. That user had 0.21 of its one slot.
- Three chains of brief tasks, of a user with a most, had 0.28 of the 0.67 slots that were due by turns.
- A few chains of brief tasks may all queue at one worker. Three had one slot of the three that they were due.
- The last row trades exactness for speed. In one party, a user due 20 of 80 slots had 19.9 with tasks as long as the other's, and 28.6 with tasks four times as long.
  It also took 200 users of two weights, on 8,000 slots, from 22 / 94 / 31.5 to 19 / 59 / 28.8. With no census they took 18 / 59 / 26.8.
- A user is timed by the mean of its running tasks, so one with both long and brief tasks has one party for both.
- Nobody knows a new task's length, so a newcomer's first may go ahead and then last an hour. A least prevents that.
- A worker that several parties share has no queue, unless one of them has brief tasks, so its inputs are not fetched early.

## The rules in detail

### Minimums and maximums

Shares are approximate. Users who are due less than one slot take turns. Among users with short
tasks of similar length, those with the longer tasks can get half as much again as their share.

- Minimums that don't fit together shrink in proportion. The cluster's last slot is never kept idle,
  but minimums that are in use can take every slot.
- A new limit lets the tasks that were already sent finish. Tasks that have seceded hold no slot.
- Plugins, the ranks of a training job, and tasks that a waiting task needs may exceed a maximum for
  a while. A job with more ranks than the maximum fails.
