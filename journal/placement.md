# Where tasks run

## The problem

The nightly job pairs each part with its neighbour, and nearly every task takes a hot table. If
tasks follow their largest input, they all go to the table's holder. If roots are dealt out one at a
time, every neighbour is on another worker: Dask copies 35 to 50 GiB for `nightly --part-mib 8` at
64 nodes, where the tables alone are 3.

## What we chose

- **Hot inputs don't attract tasks.** A result is hot when 48 tasks become ready on it together, or
  when its uses dwarf both the workers and its own siblings. Counting uses alone was rejected on
  paper: each partition of a 100-round fit would be hot, and its tasks would wander.
- **Workers take runs of up to 48 neighbouring roots.** That job then copies 4.4 to 4.6 GiB.
- **Growth moves; old results stay.** A chain whose worker is 60% full continues on an idle one.
  `storm` at 64 nodes spills nothing and sends 0.3 GiB.

## Stealing on real machines

The first stealing (`5c31760`) let each idle worker judge its own move at the measured rate.
On 25 machines of 40 nodes, 1,000 thieves each found it worthwhile to cross the same few links. One
slow machine sent 13 GiB where most sent 6, and the job ended in a tail of over 10 s.

Now thieves look on their own machine first, and each move between machines is booked against both
links at half their rate (`474f0ca`). One run each, at 1,000 nodes and a 50 ms pace:

| Job | Each for itself | Booked |
|---|---|---|
| `nightly --part-mib 8` | about 65 s (read off counters), 102 GiB copied | 56.5 s, 104 GiB |
| `storm` | 21.6 s, 36 GiB | 17.5 s, 52 GiB |

The second run also had the crowd queue and paced intake of
[scheduler-shape.md](scheduler-shape.md), and machines vary between runs, so this is weak evidence
for the stealing alone. Bytes copied did not fall, against our guess. We take it that cheap copies
within a machine replaced the dear ones, but the counter does not tell them apart.

## What failed

- **Giving away a paused worker's backlog.** With 3 MiB/s disks, equally full peers spilled 0.8 GB
  more to take inputs that had been in memory at home. A worker that is only waiting for its disk
  now keeps its backlog, and idle workers steal from it if that pays.
- **Ignoring hot inputs when choosing among holders.** With several competing hot keys, bytes moved
  were 1.34 to 1.70 times farthest-next-use. We suspected eviction, but it was this: 1.08 to 1.22
  after `05a10e0`.

## Running ahead of a reduction

`(x - x.mean(axis=0)).std()` on 4.5 GiB needs one column of 230 MiB at a time, yet 16 nodes of
256 MiB wrote 3.5 GiB and took twice as long as Dask with no memory limit. Each worker took a run
of 37 roots, so 16 columns were open at once, and nothing stopped a worker whose column was held up
from starting another. Matrix products and rechunks spilled for the same reason. Three rules now
apply to results of at least a 64th of a worker's room, except that the first applies to any size:

1. A run ends where its results that are still awaiting their users would fill a quarter of the
   room. Results that are kept past the end of their group don't count, so `nightly` keeps its runs.
2. The results of tasks that are sent ahead may take a sixth of the room. The inputs of a deep
   window were being fetched into memory that other results had to leave.
3. A full worker delays a task if a quarter of its room will be freed by earlier tasks alone. It
   waits 0.3 s at most, and not at all for results that are made more slowly than 50 MB/s.

Seconds and MiB written, one run each on a shared machine, while the rules were being built:

| Rules | Anomaly | Matrix product, 8 by 8 blocks | `rechunk` |
|---|---|---|---|
| None | 3.67, 3,551 | 4.19, 3,961 | 3.04, 1,488 |
| 1, with the product's new order | 1.66, 1,955 | 2.84, 2,915 | 2.88, 1,838 |
| 1 and 2 | 1.26, 947 | 2.60, 1,297 | 2.60, 887 |
| 1 and 3 | 1.17, 412 | 3.07, 1,854 | 3.43, 1,609 |
| **All** | 1.27, 282 | 2.77, 656 | 2.72, 916 |
| Dask, with no memory limit | 1.62 | 2.52 | |

- Judging a run by its first task was a mistake: a small task at a lane's head took 47 large roots
  with it. In the simulator that alone spilled 15% of the anomaly, and now none is.
- Cutting every first run short, before any size is known, made `nightly --part-mib 8` copy 1,152
  MiB instead of 888. Only results with a known, early last use now count.
- Letting a delayed worker take the earliest task of another gave 2.2 and 2.6 s for the product,
  against 2.5 and 3.0 s. It copied a fifth more and did nothing for the other jobs, so it was left
  out. The product's slots are still idle for a third of the run.
- Waiting has a price when one task in 37 sleeps for 0.4 s: 1.2-1.3 s, against 0.9-1.2 s with
  spilling, on a fast disk. Row sums, cumulative sums and two passes over an array were no slower.

## Even rounds, on one machine

A run's length came from all that a lane had ever held. So the last round gave a few workers full
runs and the rest nothing, which stealing then cut up. Runs are now dealt in rounds, each of an
equal part of what is left. When a lane has work for every slot, neighbouring runs also go to
workers of one machine. Simulated `nightly --part-mib 8` on 4 machines of 72 nodes sent 3.3 GiB
between machines, against 5.8, in the same 24.7 s. Most of its remaining copies come from stealing
near the end, inside a machine.

## What placement costs at 1,000 nodes

In the simulator, on 14 machines with 250 MB/s links and disks of 1.5 GB/s, `nightly` takes 1.018
times its floor. What real machines add is therefore elsewhere: the client compiles for 7.9 s of CPU
before the first task, and each task costs its worker something. With 8 MiB parts it takes 1.32
times the floor. Most of that is lost when the model arrives, since 72 nodes then write to one disk
to make room for it, just as they start to read their parts back.

## Shares

Slots went by connection, so one user with 50 clients made another's single task wait 43 s. A worker
now serves the user with the fewest tasks out for their weight, and then that user's client with
the fewest. What a user may send ahead of others is bounded too, however many clients they open.
That task now waits 0.21 s.

Beside `nightly`, 600 users and one with 50 busy clients, a small job's worst wait was still 1.1 to
2.1 s. We blamed the machine, but the simulator showed the same wait, always at the barrier. The
night has no tasks out then, so it is owed a turn like any small job, and its first 48 tasks are
neighbours on one worker. Urgent work is now limited to 0.2 s at a worker, and counted when one is
chosen. Simulated, the 95th percentile went from 0.41 to 0.21 s, and the worst from 2.2 to 0.5 s.
One run of real processes on a busy machine then gave 0.30 and 0.32 s.

Tasks that other tasks wait for have a share for each depth. Up to a slot's worth of the deepest
pass a full window, since the tasks in it may be unable to start until a waiting one ends.

## Making each rule earn its place

Placement had grown a rule for each symptom, and nobody knew which still mattered. So
`benchmarks/placement.py` records scenarios in the simulator, and 46 rules were switched off one at a
time. Figures are means of two seeds, in seconds and MiB, with the rule and then without it.

| Rule | Scenario | With | Without |
|---|---|---|---|
| Stay with the largest input | `nightly` | 19.3 s, 708 copied | 25.3 s, 12,016 |
| Runs of neighbours | `nightly` | 708 copied | 3,932 |
| Runs are dealt in rounds | `nightly` | 708 copied | 1,008 |
| Neighbouring runs share a machine | `wide-night` | 256 between machines | 776 |
| A run's waiting results fit a quarter of the room | `anomalies` | 0.67 s, none spilled | 1.32 s, 612 |
| A lane for each set of hot inputs | `models` | 5.0 s | 13.7 s |
| A lane's holders first; others only if that is sooner | `dear-table` | 4.9 s | 21.9 s; 21.8 s |
| Hot inputs decide among holders | `hot-keys` | 4,016 copied | 5,584 |
| The emptiest idle worker first | `hot-keys` | 4,016 copied | 6,176 |
| Growth leaves a filling worker | `storm` | 166 copied, none spilled | 946, 170 |
| A product's terms are dealt out | `product` | 11.0 s | 13.6 s |
| Tiny inputs draw no task | `prefix-scan` | 0.86 s | 0.93 s |
| An earlier tiny step goes first | `prefix-scan` | 0.86 s | 1.29 s |
| A full worker waits | `prefix-scan` | 0.86 s | 15 s |
| ... while earlier work goes on | `distant-scan` | none spilled | 1,429 |
| ... unless spilling is free | `slow-anomalies` | 14.1 s | 15.2 s |
| A later job follows its input | `persist-and-mean` | 2.0 s | 4.2 s |
| Its other inputs are made alongside | `maps-of-maps` | 2.3 s | 3.8 s |
| A small job is urgent | `many-users` | waits 0.15 s | 0.72 s |
| Urgent work is limited at a worker | `many-users` | waits 0.15 s | 0.40 s |
| It goes where a slot is free soonest | `small-job` | waits 0.11 s | 0.30 s |
| Stealing; recalling what was sent; counting overdue tasks | `few-long` | 5 s | 20 s; 10 s; 10 s |
| Moves are booked on the links | `one-link` | 2.2 s | 4.9 s |
| Thieves try their own machine first | `uneven-night` | 459 between machines | 973 |
| A paused worker keeps its backlog | `large-parts` | 2,544 copied, but 23.2 s | 4,784, in 21.1 s |
| Windows hold seconds of work | `short-tasks` | 1.1 s | 4.5 s |
| ... and bytes of room | `tall-anomalies` | none spilled | 208 |
| ... with inputs standing in for an unknown size | `large-parts` | 23.2 s | 29.7 s |

Nothing missed these, and they are gone: three of the four depths of a window, ending a run where it
parts the fewest results, a shortest run, a paced worker's earlier run and its waking for new work,
what a busy worker may queue for, and making a result hot for its holders as a task is placed. Three
limits by size became one. Five separate guesses at a waiting time became `estimate.ending`.

Five rules stay though no scenario misses them:

- Turns: with 500 saturated stand-ins, the longest stall was 253 ms against 539, and 2,208 MiB were
  copied against 2,938. That is one run each on a busy machine, at the same CPU a task.
- The short cut for a lone task saves about 25 of placement's 50 µs.
- Counting the roots that have not arrived yet: a simulated client sends its graph at once.
- Filling free slots before windows, and ending a wait when nothing runs, each prevent an idle
  worker that a unit test shows.

The rules for teams and nested tasks were not switched off. Teams were measured on real machines
([exchange.md](exchange.md)), and without the rule for nested tasks a cluster deadlocks.

We expected to delete far more. The first 20 scenarios showed no loss for 15 rules, but five of
those turned out to matter once a scenario had the right shape or size: a product of one matrix with
itself, a table that is dear to copy, 64 workers. "No effect" is weak evidence until one has tried to
build the case that a rule was made for.

What the rewrite changed by itself: `resources` went from 5.8 s and 1,080 MiB copied to 4.5 s and 16,
since a freed worker now takes a task whose inputs it holds. `dear-table` went from 4.9 s to 0.9,
since a copy that is on its way no longer counts as free. `large-parts` went from 23.2 s to 21.4, but
copies 3,184 MiB against 2,544. The scheduler makes 6% to 20% fewer calls, and 10% more with resources.

After the rewrite, 19 rules were switched off again, and 17 made a recorded scenario worse. One of
the others, joining the lane that is shortest of workers, was deleted and put back: another order
failed the test of hot keys, and `hot-keys` copied 5,376 MiB against 4,544. The last, making a result
hot by its uses, has only unit tests to show for it.
