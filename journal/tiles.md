# Tiles

Version 0.3 scheduled up to 128 chains as one task. That has been removed. The sections from
[the problem](#the-problem) on tell how tiles were built, and what they gained.

## Why they were removed

A review found fourteen ways in which a tiled graph differed from its tasks, each with a file in
[bugs](bugs/README.md). Some could have been mended one by one. Three causes could not:

- A finished member's value stays in the process of the next one. If that is stuck, or is stopped,
  the finished one is held back or runs twice.
- A bundle is lost, awaited, given up and judged as a whole. Once a tile has been opened so that its
  members can be judged, a bundle that comes back is of no use.
- The scheduler kept a second set of edges and counts, which a restart had to rebuild.

Storing and reporting each member as it ends would cure them, but that is what a task does. Tiling
only graphs that are known to be harmless was weighed too. Nothing shows that a user's function
ends, takes no lock and draws no random number, and the night is made of such functions.

A format 3 state folder may hold tiles. [An upgrade](upgrading-once.md) turns each into its tasks, and
a worker copies each result out of a spilled bundle, so nothing that had finished runs again.
One thing can't be kept:
0.3 hashed the *meaning* of a whole bundle only, so a member that is lost after the upgrade is
judged by its bytes.

## What that costs

Single runs on one machine of 32 cores, which other work kept about half busy.

| | With tiles | Without |
|---|---|---|
| `benchmarks/scheduler_alone.py --workers 2000 --tasks 3000000`, of 50 ms each (floor 75 s) | 92 s | 160 s |
| The deciding process, for each task | 7 µs, 138 bytes | 48 µs, 519 bytes |
| Its longest stall | 0.07 s | 0.59 s |
| Bytes that the stand-in workers copied | 28 GiB | 75 GiB |
| A sum of 20,000 blocks of 100 numbers on 3 slots, three runs | 1.8 to 2.2 s | 8.4 to 14 s |

So the nightly job of 3 million tasks takes 1.5 GiB and under three minutes of the scheduler. A graph
with under 512 chains, an exchange, or few tasks for each slot was never tiled, and costs what it did.

## The problem

The client, the scheduler and the worker each paid for every fused chain. On 14 workers of 8 slots,
3.5 million tasks took 172 s where their functions need 29 to 34. One worker process spent 140 to
200 µs on each chain, and so could not feed 8 slots. The scheduler spent 77 µs a task.

## What a tile is

| Option | For | Against | |
|---|---|---|---|
| A task with several results | Each can be fetched and dropped alone | Generations, failures, claims and saving all assume one result. The scheduler still pays for each kept part | Not built |
| A task with one result, a bundle, sized by the client | No change at the scheduler | The client knows neither times nor sizes. An error would fail a whole tile, and long tasks would share one | Not built |
| The client sends a few tasks, learns, and then cuts the rest | Sizes are measured | `persist` and `fire_and_forget` need the whole graph at once, and a later phase can't be measured until it starts | Not built |
| A bundle, which the scheduler can cut back into members | The safety core sees ordinary tasks. Anything unusual falls back to what was there | A bundle is copied and spilled whole | **Built** |

A tile runs on the guess that its members are small and short. The task process ends it when its
results pass a twelfth of a slot's memory, and the worker when it is recalled, when another client's
urgent task waits, or after 10 s. Opening each worker's first tiles to measure them was the first
plan. By count it would have put 5% of the night's tasks back on the old path, 4 µs a task.

Each member's value is serialised, and each user loads its own copy, exactly as between two tasks.
That costs one copy a use, as before, and it is why no answer depends on the cuts.

## Where to cut

Cutting the running order into pieces fails on the night's second phase. Each part needs its
neighbour's score, so every tile would wait for the one before it. Bands and levels
(`graph/tiles.py`) give each band two tiles there: the inner parts, and the one at the edge.

The first sketch put each kept part and its summary in one tile. The sum of 64 summaries would then
have copied 64 MiB to read 600 bytes. So a result with a user two levels on ends its tile.

A climatology spilled 8.4 GiB with tiles and 2.2 without. Its tiles were brought 1.77 results for
each that they took, but 3.88 among kept results. Those are now judged by themselves: 2.1 GiB.

Bands are as wide as leaves 32 for each slot, or [4 if results are surely small](#medium-jobs). The night
then has 19 tasks for each record on 1,000 nodes of 256 MiB, where fusion gave 2.4. With 8 MiB parts it
has too few tasks for any tile.

## Each step

Single runs on 14 machines of 8 cores, whose speed varied by a tenth from run to run.

| Step | 14 workers of 8 slots, 3.5 million tasks | Before the first task |
|---|---|---|
| 0.2, on other machines of the same kind | 172 s | |
| Tiles, with references read natively through a dict | 48.9, 51.8 s | 11 to 13 s |
| Keys numbered in a native table | 47.8 s | 9 s |

| The client, µs a task of the night | Before sending | Encoding | Bytes a task |
|---|---|---|---|
| 0.2 | 4.1 | 7.9 | 154 |
| Ordering tiles in place of chains, and reading natively | 1.6 | 5.8 | 100 |
| The native table, and no second look-up while encoding | 1.5 | 4.9 | 100 |

Those are from a busy machine and 925,000 tasks. At 3 million, where the dict misses the cache
more, the second row took 2.8 and 8.0. Encoding overlaps the run, and is no limit below 200,000
tasks a second. Templates with native encoding would bring it near 1 µs, and were not built.

| On one machine of 8 cores, two runs each | 0.2 | Tiles | Functions alone |
|---|---|---|---|
| 16 nodes of 256 MiB | 14.9, 14.4 s | 11.1, 10.1 s | 4.6 s |
| One worker of 8 slots | 17.0, 19.3 s | 8.0, 7.9 s | 4.2 to 5.3 s |

## What still limits it

- **The paced night on 1,000 nodes.** About 10 s pass before the first task: the client reads the
  graph, and the table is copied. Slots then report 53 ms for a task of 50, since 71 nodes share 8
  cores and each sleep ends in a queue for one. The model's barrier costs 5 to 8 s more.
- **The scheduler** spends 12 µs a task with 2,000 stand-ins, and the aim was 5. Its profile is
  flat, so only wider tiles would do it, and nodes of 256 MiB have no room for those. With stand-ins
  on a busy machine, bands of 8, 16 and 32 roots cost 13.2, 9.3 and 6.2 µs a task.
- **The client's 1.3 µs a task** before anything is sent is spread over twenty passes, of which reading
  Dask's objects is a third. Counting edges natively and remembering inert types changed nothing that
  could be measured (4.6 to 5.3 s against 4.9 to 5.4), and was dropped. Starting a part of the graph
  early would hide it, but a graph must be refused before any of it runs.
- **One machine.** With warm pages, a slot of the unpaced night is in the user's functions for about
  seven samples in ten, and no line of ours has more than one in twenty.
- **First touches.** In these virtual machines new pages take up to half of the CPU in the first
  phase. A run that follows another is up to a fifth faster, which misled one comparison.
- **`client.map`** gains nothing: every result has a future, and so needs a record. Routing alike
  tasks together took its cost in the scheduler's core from 87 calls a task to 73.

## What was wrong at first

The fault harness and the simulator found these, and each has a test.

| Fault | Cause | Cure |
|---|---|---|
| Healthy outputs failed with another member's error | A tile that took two failed results was opened for one, and its first member then failed for the other | A failure spreads only to a task that still takes it |
| One random member made its seeded neighbours irreplaceable | A bundle had one generation | Members' checksums are journalled, at about 1.5% of the night's CPU by estimate, and a tile that would fail is opened |
| They were irreplaceable again after a scheduler's crash (seed 60832) | A bundle's checksum was recovered, and its members' were not | Theirs go wherever it does: in a ring, in a worker's latest results and in its inventory. A spill catalogue has none, so they are still lost if the scheduler's ring and the worker's process go together, and the bundle is found on disk. Ignoring its checksum then would hide that it changed |
| A takeover redid finished members | Their cut had not reached the disk | A basis includes the tile's length, so the cut is found from what workers hold |
| A task with 88 MiB of inputs did not fit 256 | They lay in 265 MiB of bundles | It opens bundles one at a time. Opening the tiles instead ran healthy members twice, which the simulator refused |
| A member far larger than its neighbours did not fit when it was opened | Opening copied it out of its bundle | Such a member is mapped where it lies |
| The first half of a cut tile did not fit | It still took the inputs of the members that had left | A cut tile takes only its own inputs |
| Recovery ended with a stall of 0.3 to 0.5 s (the harness's seed 75) | For each forgotten key that a worker had made lately, it looked for a tile with 256 calls in Python | The search runs in one page of the map, with no call. At 5,650 tasks the view comes right in 106 ms, against 386 to 561 |

## Wider and narrower bands

Single runs on a busy machine. The night's bands stay as they were, since the scheduler no longer
limits it on real machines.

| Bands for each slot | Roots in a band | The deciding process, µs a task, with 2,000 stand-ins |
|---|---|---|
| 32 | 8 | 13.2 |
| 16 | 16 | 9.3 |
| 8 | 32 | 6.2 |

So width does nearly reach the aim of 5, where the profile has no line above 6%. What wider bands
cost at the night's end is not known: stand-ins hand back no tails.

## Medium jobs

Judged against all of the cluster's slots, a medium job was too small for tiles. Eight users each
reduced arrays on 16 slots:

| Blocks a job, and jobs a user | Version | Seconds | The scheduler's CPU | Workers' CPU |
|---|---|---|---|---|
| 1,500, 3 | 0.2 | 9.5 | 8.6 | 56.6 |
| | 32 bands a slot | 10.7 | 9.8 | 58.8 |
| | 4 bands a slot | 2.1 | 1.7 | 19.1 |
| | 16 bands a slot | 1.7 | 1.5 | 6.8 |
| 500, 6 | 32 bands a slot | 5.8 | 5.9 | 42.2 |
| | 4 bands a slot, and tiles from 1,024 chains | 1.4 | 1.2 | 12.2 |

Few bands leave slots idle at the end, unless tails come back. A tile used to give up its tail only
once it had taken twice as long as its like. These are times over the floor on 16 slots, one run each:

| Bands a slot | A tail comes back | Even tasks of 0.12 s | Heavy-tailed | The last 48 are long |
|---|---|---|---|---|
| 32, so no tiles | | 1.04 | 1.33 | 1.16 |
| 8 | If overdue | 1.12 | 1.35 | 1.74 |
| 2 | If overdue | 1.48 | 1.33 | 1.62 |
| 8 | **After one policy cycle** | 1.10 | 1.29 | 1.27 |
| 2 | **After one policy cycle** | 1.03 | 1.27 | 1.23 |

So that rule changed, and four bands a slot will do. No member can be taken from behind one that is
running, so the last tiles of very long tasks can still cost one task's time.

**Opening tiles that took over 8 s lost** (`6757c70` has it). On 2,000 nodes one machine slowed by
itself, twice. Tiles were then opened as they were sent, probably because its times had raised their
mean, which no later tile could lower. Opening one searches its hot input's users, and three quarters of
the scheduler's samples went there. The night took 268 s, and a second run was stopped at 60% after
about 240 s. The rule is gone, and large clusters wait longer before they cut a tail. The night
then took 188 s, though no machine slowed in that run. The search remains.

**Few bands for every graph lost.** The client knows no sizes of the night with 8 MiB parts, and its
tiles were too large. On 1,000 nodes it took 71.3 and 73.7 s, against 44.8 and 48.2 with none. Most of
that was a fault: once a job's first tiles had fitted, its count of unsuited ones never rose, and each
later tile was cut as it ran. With that mended, 640 nodes took 52.0 s, half of them idle early in the
second phase. So where sizes are unknown, few bands need room for results of 16 MiB.
