# The scheduler's core in the lake night

On 2,000 workers the scheduler's core was 84 to 98% busy while the fleet read, and used about 80 s of a night of 120 to 147. A night of 50 s
leaves it about 25. Earlier benchmarks had hidden much of that cost, as their stand-ins report tasks and little else.

`python -m benchmarks.wide_lake` runs that night's script on a real client and scheduler, with stand-ins that say all that real workers were
logged to say. It took 53 s, in which the scheduler read 1.4 million messages in 758,000 frames, for 176,000 runs. Two in three came by the
clock: heartbeats, sightings, timesheets, spills and renewals. So a night that waits costs the scheduler more too.

## Results

The same build took from 30 to 39 s of CPU, as the host's other tenants came and went. So two builds ran side by side, on the same four cores.

| The scheduler's CPU seconds, at 48,000 files | `ffbfe4f5` | After |
|---|---|---|
| With all but the change to pacing | 36.3 | 31.9 |
| With spare runs, machines' accounts and grouping too, which cost about 3% | 33.6 | 32.7 |
| With the change to pacing | 34.5 | 30.7 |
| With neighbouring outputs read at one site, which halves the regroupings | 34.0 | **26.9** |

**That misses 25.** Link processes take a fifth more at most, for sifting. `5f49bce7` took 32.0 beside the 33.8 of `ffbfe4f5`, in one pair.
So the fixes for exactness may have cost 5%, which is within the noise. They added one message to each writer, and no function of theirs has 1%.

| Change | Share of the profile, before and after |
|---|---|
| Past 100 busy workers, link processes pass on only the latest readings, once in 0.5 ms a worker and at most 0.75 s. Spills and timesheets go with the next news. Frames fell by a third | Heartbeats 4.0 to 2.1; decoding and dispatch 7.0 to 5.3 |
| A task's time is compared with the fifth slowest, before any is sorted | 2.3 to under 0.5 |
| Facts are plain numbers. An enum's member is slow to look up, and `apply` compared up to 17 | 2.5 to 1.2 |
| A group's usual need is worked out when it is read | 1.3 to under 0.6 |
| Surveys of all workers rest for 0.35 ms a worker, and policies for 0.225 | A busy scheduler rested as long already. This keeps a quicker one from spending its gain |
| A held result counts a quarter towards the next search for room | That was 3.7. Not profiled again |

A change of a worker's state, and any news, still passes at once. What it costs is that gauges are up to a second old in a large, busy cluster.

## What failed, or was not built

- **Skipping that search until it could succeed.** Shuffles' blocks left the bound at one task, and it gained nothing.
- **Huge pages for the whole heap:** 32.6 s against 32.0. Small objects have them already. **A core of its own:** no clear gain.
- **Holding renewals** until a worker's next news would save about 3%. It would take a third of a worker's slack before it pleads for a truce.

## The longest stall at 300,000 files

A log of each second's turns showed two causes, which came together as the last exchanges of a shuffle arrived.

- **A batch was limited by bytes**, and a block or a result is only nine. So one brought 230,000 of them, and took 0.29 s. It now has at most 30,000.
- **Sizes of 12,000 results** were asked for at once, and their answers queued for 0.6 s. Now those of 4,000 are.

| `wide_night.py`, on four shared cores | Before | After |
|---|---|---|
| 300,000 files: longest stall | 0.82 | **0.42, 0.43** |
| A small job beside it: median; 99th percentile | 0.12; 0.72 | 0.13, 0.22; 0.52, 0.68 |
| 60,000 files, in turn with `ffbfe4f5`: longest stall | 0.52, 0.60, 0.46 | 0.38, 0.36, 0.41 |
| The scheduler's CPU | 25.2, 25.7, 26.8 | 23.2, 21.5, 21.4 |
| A small job's median | 0.17, 0.17, 0.21 | **0.20, 0.22, 0.22** |
| Its 99th percentile | 1.31, 1.10, 0.85 | 0.92, 0.81, **1.62** |

The median may have grown by 30 ms. That night is also shorter, so more of its small jobs meet a full scheduler. We have not told those apart.

## On the fleet, with too little of a core

At `11806d5e` the night on 2,000 real workers took 127 s, and the scheduler again used about 80. Its host stole 3.5 of its machine's 8 cores throughout, and
workers starved. A `Done` cost no more than with stand-ins. But cycles took 21%, against 8 there: stand-ins fill no disks and keep no one waiting.

What goes by the clock is paid first, so the night lengthens by far more than the core slows. Stopping the scheduler and its link processes for 8 ms in
each 13 shows that with stand-ins: 55 s become 110. Each row is one pair, side by side.

| Seconds of that night | Without | With | |
|---|---|---|---|
| While work waits for 0.1 s, surveys, policies, verdicts and spare runs rest for 0.85 ms a worker. The search for an oversized shuffle always rests for 2.5 | 114.7 | 107.1 | Built |
| A scheduler that is behind fills up to 128 workers a turn if their windows are shallow, and not 16 | 108.5 | 114.0 | Not kept |
| The same, with only the link processes slowed | 62.9 | 63.3 | |

**We guessed wrong** that the 16 had starved the fleet. The scheduler was using all the CPU that it could get. The first row's cost is that a pressed
scheduler of 2,000 workers looks for sick and late machines only every 1.75 s. Renewals are about a tenth of what is left there.

## What stands in the way

- **The profile is flat.** No line has 3%, and the hottest are each the first touch of a record. A worker of one slot reports one task at a time, a
  second after the last, so nothing of it is in the cache. A `Done` costs 28 µs here, and 18 from workers of eight slots.
- **Three runs for each file**, at about 100 µs each with their release, are half of what is left. Renewals are 5%, stealing 5%, and surveys 8%.
- **A small fleet misleads.** With 168 real workers the scheduler is 40 to 50% busy, but under a tenth of that reads reports or places tasks. The rest is
  waking for 300 turns a second, and a commit for each intent. At 2,000 workers reports are gathered for 20 ms, so that part shrinks.
