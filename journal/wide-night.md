# The scheduler in a night of 300,000 files

With [folded layers](folded-layers.md) the client was no longer the limit. The join then took 194 s for a goal of 150, and the
scheduler 1.7 GB for 1, with a stall of 3.5 s for 0.5. Nobody had lost a worker at that width.

`python benchmarks/wide_night.py` runs it on a real client and scheduler, and 2,000 stand-ins of 8 slots whose tasks take no time.
The clock starts before the listing. Its writers return what Dask's do, and declare intents, where the earlier stand-ins returned 512 bytes.

## Results

One run each, on an AMD EPYC. The two joins ran side by side, on 16 quiet cores each. "Before" is the earlier measurement, with other stand-ins, so the two were not timed in turn.

| 300,000 files of 50 columns | Before | Goal | Now | With 20 workers lost in the second hop |
|---|---|---|---|---|
| Seconds to the end, with the listing | | 150 | **184** | 190 |
| Without it | 194 | | 167 | 173 |
| The scheduler's CPU seconds | 182 | | 162 | 167 |
| Its memory, MiB | About 1,700 | 1,000 | 947 | 968 |
| Its journal, bytes a file | 1,130, about half of it the stand-ins' results | 500 | 251 | 263 |
| Its longest stall, seconds | 3.5 | 0.5 | **1.45** | **1.36** |
| Seconds for a small job beside it: median, 99th percentile | | | 0.13, 0.62 | 0.14, 0.83 |

The client spends 55 µs on listing a file, and 85 on sending it. The loss cost 48,000 steps, or 15,000 runs on 919,000.
With tasks of 20 s a step, nine slots in ten were busy after **34 s**, for a goal of 30. The listing took 14. That is an upper bound: the stand-ins
also took 20 s to index the table of 100 rows, so the fleet waited for the other side's sources. That index had 64 MiB in all these runs. It is now tiny and takes no time.

The stand-ins' checksums and intents follow from their keys, so they compress. Real ones would add about 50 bytes a file, by estimate.

A million files with no join took 387 s on four overloaded cores, with 183 s of the scheduler's CPU and 870 MiB. No turn took over 0.2 s of CPU, but reports queued for up to 3.9 s.
A join of that width was not run.

With 100 users of 30,000 files each and no join, two million of the three million tasks had run after 222 s, when the run was cut off. That is 9,000 to 12,000 a second, and the scheduler
had 1.7 GB. Their small jobs' times were lost with it.

## Directories

With 150,000 files, the loss of 20 workers took the second hop down to 500 tasks a second. Encoding directories was a quarter of the scheduler's time, and
reviewing exchanges another. Each of 550 exchanges had lost a few blocks. It sent every reader its whole directory for the loss, and again as each block came back.

| Option | For | Against | |
|---|---|---|---|
| A budget of entries a second | No new message | It covered only silence, and readers then waited for a silent holder until it was lost | Removed |
| Readers ask when a read fails | Nothing is sent to readers that don't need it | A silent holder fails no read, and a stalled gather must still be told | Not built |
| **A directory may amend the last one** | Its size is what has moved. The worker's gathers see a whole list, as before | Both ends must have seen the same messages, which one link guarantees | **Built** |

The second hop then ran 1,100 to 1,900 tasks a second through the same loss, on the same overloaded cores. A whole directory is also encoded once for all its readers.

## What each other step gained

Shares of the scheduler's time are from profiles on four busy cores. Bytes are worked out from sizes that `tracemalloc` showed.

| Step | Gain |
|---|---|
| Holders' answers are summed, and only which sections they fill is kept | With the next row, 769 MiB fell to 599 at 150,000 files |
| A block's exchanges are a tuple, not a dict | 230 bytes a block |
| Tasks of a team share their options | 370 bytes an output, and about 120 a regrouping |
| Intents are packed | About 280 bytes a writer |
| Reviews are a chore, cut into slices | Not timed alone. They had all been in one turn |
| 12,000 results are measured at once | Not timed alone. 48,000 answers had queued ahead of all other reports |
| Teams are laid out again only if the workers have changed | 3.4% |
| A worker that can't be holding a team up is passed over | 4.8% |
| A team's task looks at lanes only if one has an earlier task | 3.0% |
| A group's site is found once, and an output is compared with one cap | 3.5% |
| A busy scheduler surveys its fleet half as often | Those surveys took 11% |
| Rows are compressed twice, and facts are too | The journal fell from 642 bytes a file to 305. The second pass takes batches from 64 MB to 22, in 0.09 s. zlib gave 17, in 0.45 s |

## Reports that queue

The longest stall was no long turn. A log of each second's wait, beside the time of each kind of report, showed two queues.

- **Outputs.** Each takes six reports and about 90 µs to read. A turn read for 8 ms, and then sent 128 more. Now it reads for a fifth of the
  time that reports have waited, up to 50 ms. So workers wait for their turn to be filled, and their reports and leases don't.
- **Sizes.** Each cycle asked about 12,000 more results, even if the last answers were unread. Now it does only if none came, or none queue.

An exchange that only waits for its sizes is also no longer reviewed in each cycle, and a fetch and an intent each do a little less.
These were timed together, not apart: three runs of each version in turn, with 2,000 stand-ins on 16 cores of an AMD EPYC, and timers round the scheduler's
parts. The two nights ran side by side. The host was busy in the first round, where three of the four runs were cut off at 80 s.

| Seconds; one figure for each run | Before | After |
|---|---|---|
| A join of 80,000 files: longest stall | At least 1.09, 0.52, 0.49 | 0.39, 0.26, 0.28 |
| To its end | Cut off, 49.8, 48.0 | 51.6, 45.1, 44.1 |
| The scheduler's CPU | Cut off, 45.3, 41.6 | 44.6, 38.1, 37.5 |
| 100 users of 3,500 files, no join: longest stall | At least 5.2, 5.0, 3.0 | Cut off, 0.25, 0.22 |
| A small job beside them, 99th percentile | Cut off, 2.3, 1.3 | Cut off, 0.44, 0.54 |
| To their end | Cut off, 62.0, 60.5 | Cut off, **62.6, 62.4** |

The night of 300,000 files was not run again. On four overloaded cores with one link process, a first form of this showed no gain: there the
link process was the limit.

### Why 100 users get so few tasks a second

Those nights ran 6,000 to 7,000 a second, with the scheduler's thread busy throughout. So clients and the disk are not the limit. Every task is a writer, with
an intent and three more facts to journal, and with 100 users every slot is contested.

| µs of the scheduler, for each task | |
|---|---|
| Its `Done` | 32 |
| Its intent | 8 |
| The rest of reading: frames, heartbeats and leases | 30 |
| Placing it | 21 |
| Making it ready, releasing and forgetting it | 14 |
| Making its `Run`, posting mail, and intake | 11 each |
| Policy cycles | 6 |
| Not timed: the loop, the journal's thread and ticks | 32 |
| All, where 20,000 a second would need 50 | 176 |

## What we guessed wrong

- **That rows had to become templates.** Records take 420 bytes a task, which is 390 MB here. All the excess was in exchanges' and writers' side tables.
- **That a stall is a long turn.** With 150,000 files no turn took 0.2 s of CPU, and `status` gave 19.6 s. It counts the time that reports queue, and link processes were short of cores.

## What stands in the way

- **The profile is flat.** A run of the first hop costs about 100 µs, and an output 280. Placing takes 13%, workers' reports 25%, intake 10% and the cycle 18%.
  Sending an output's `Assemble` with its run would save the `Locate`, which is 5%.
- **A writer costs three times what 20,000 tasks a second allow**, in no one place. Its facts could be one, and its intent could be answered in a batch.

## At full size, with the longer reads

One run each at `f1497895`, on 16 quiet cores. The night took 158 s, where it had taken 184, and its longest stall 0.57 s, where that had been 1.45. With 20 workers
lost, those were 160 and 0.63, against 190 and 1.36. The earlier runs were on another machine. The listing takes 15 s, and the scheduler's one core is then busy for 137 of
the other 143: 919,000 runs at 150 µs each. So only a cheaper run, or fewer, would reach 150 s.
