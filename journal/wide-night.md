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

## What we guessed wrong

- **That rows had to become templates.** Records take 420 bytes a task, which is 390 MB here. All the excess was in exchanges' and writers' side tables.
- **That a stall is a long turn.** With 150,000 files no turn took 0.2 s of CPU, and `status` gave 19.6 s. It counts the time that reports queue, and link processes were short of cores.

## What stands in the way

- **The profile is flat.** A run of the first hop costs about 100 µs, and an output 280. Placing takes 13%, workers' reports 25%, intake 10% and the cycle 18%.
  Sending an output's `Assemble` with its run would save the `Locate`, which is 5%.
- **The first writer to finish marks its whole lineage** as built on, in one turn: 0.2 to 0.35 s here, so about a second with a million files.
  To slice that, everything that reads the mark or forgets a task would have to finish the walk first.
