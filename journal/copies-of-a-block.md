# What whole nights spend on a block

`anomalies`, `join` and `sessions` wrote far less than in 0.4, but were hardly faster. We traced every
task, gather and punch, and ran `perf` on the whole machine: 8 workers of 4 slots and 2 GiB, on 32 cores.

## The floor was wrong

`anomalies`' functions were thought to need 17 s, from eight processes. In 32 plain processes, with
no cluster, they take **27.5 s**. A block is made in 0.06 s on a quiet machine and in 0.2 s on a full one,
where we take cores to be waiting for memory. So the goal of 37 s leaves 10 s for all that we do.

## Each change

| Change | By itself |
|---|---|
| [Crops](crops.md) | Half as many bytes are gathered |
| A result is copied into the arena with stores that bypass the cache | Hashing and copying take 0.09 s a GiB, for 0.155. `rep movsb` took 0.14 |
| A trimmed block goes there a row at a time, if those are 64 KiB or more | One copy of 51 GiB less |
| The gate remembers which stretches of heap have their pages | It read the page map for each temporary array. Making a block takes 0.058 s, for 0.067 |
| A large range may be partly warm | Pages made, in a replay of one worker of `sessions`: 4.0 GiB for 6.5, where 2.9 is the least. Leaving cold room after each range gained nothing |
| Packing and unpacking take several pieces in a call | Three threads unpack a GiB in 0.07 to 0.11 s, for 0.16 to 0.19. `sessions`' last phase keeps 25 slots busy, for 10 |
| Short strings are cut with no call | 2.7 ms for 760,000 rows, for 6.1 |
| Sections are read into huge pages | `join` read 1.5 to 1.8 GiB/s, for 1.3 to 1.5, in one run each |
| Plain links [stay on the event loop](data-threads.md#a-wrong-guess) | Gathering from memory is 1.35 times as fast |

## What did not help

- **`sendfile` from the arena** (`ef9bcf15`) spares two of a section's copies. Gathering 8 GiB took 1.8 and
  1.7 s with it, and 1.7 and 1.8 without. With pieces of 512 KiB in place of 128, it took 1.5 for 1.7.
  A socket would then hold our huge pages, so it was removed.
- **`SCHED_BATCH` for the worker's threads**, so that one that is woken doesn't displace the GIL's holder: no change.
- **Gathering half as many outputs at once.** `join` wrote as much.
- **Reading neighbouring sections together** was not built. Both frame jobs read about 10,000 pieces a
  second, which looked like a limit of the disk. A like disk, alone, did 40,000.

## What limits each

| Job | Before, s | After, s | GiB written |
|---|---|---|---|
| `anomalies` | 60.9; 0.4 took 65.7 | 45.0; 49.6 on a new machine | 5.2, 2.1 |
| `join` | 18.6 | 16.4; 22.8 on a noisier machine | 13.0, 13.4 |
| `sessions` | 24.1 | 21.9 to 24.4 | 10.4 to 11.0 |

Each is one run, but for `sessions`' five, and they are of several machines. Only `anomalies`' gain is
larger than the spread. The 45.0 and 16.4 are from before the changes to packing and threads, with
`sendfile`, and their answers were not checked. The last runs of all three were right, as
was a smaller `anomalies` that lost a node.

- **`anomalies`** has no peak left. Its tasks take about 850 core-seconds, of which storing is a tenth,
  workers 160, and 250 are idle. Dask makes the series twice, as it gives a delayed call's array keys
  of its own. Making them once would mean keeping 25 GiB, which is the user's choice, by `persist`.
- **`join`** can't write much under 11 GiB. Its blocks are 18.5 GiB of random words. Beside two merges
  and their inputs, a worker has room for about 950 MiB of them, and a block can't go until its last
  section has. With a quick disk three merges run at once, and it writes 13.
- **`sessions`** has all its cores busy while it reads and prices. While it sorts, 7 to 11 slots wait for
  sections, and 2 s at the start go on imports and the table.

### A later trace

The goals were 15 s and 10 GiB for `join`, and 37 s for `anomalies`. None is met. This is f106e247 on a slower
machine, whose host kept its cores waiting, with every task traced. `anomalies`' answer was not checked.

| Job | Seconds | Where they went |
|---|---|---|
| `join` | 23.3, 22.5; 13 GiB written | About 3 on imports, 8 making blocks, and 11 merging. Then 17 of 32 slots waited for sections, with over 100 requests queued at a disk that gave 1.2 GiB/s |
| `anomalies` | 66.2; 0.8 GiB written | 64% of all cores in tasks, 12% in workers and 16% idle. Storing results is a tenth of the tasks |

- **`join`** waits for the disk. Of its tasks' time on four cores, pandas' merge is 31%, imports 20%, storing 9%, and our
  native cutting and joining 5%. A like disk read 3.1 to 3.5 GiB/s in pieces of 56 KiB, which is a section's size, and
  4.8 in pieces of 224. So reading four outputs' sections at once might gain up to 3 s. It needs about 36 MiB of cache in
  each worker, and was not built.
- **`anomalies`** would gain a sixth with no core ever idle, which would take 45 s to 38. That leaves storing a
  smoothed tile without its raw one, which needs each neighbour's edge to be made twice. It was not tried.

## Making only lost sections again

Not built. We traced what it could gain, with two of 8 nodes killed and replaced. One run each on that slower machine,
and every answer was right. Every source must still run, so only cutting and storing unwanted sections is spared.

| Job, and when | Clean, s | With the loss | Sources run again | Their slot-seconds | Of those, cutting and storing | Sections still wanted | Most to gain |
|---|---|---|---|---|---|---|---|
| `join`, 11 s | 22.5 | 30.3, or 1.35 times | 86 | 62 | 17 | All | Nothing |
| `sessions`, 12 s | 24.9 | 28.4, or 1.14 | 101 | 50 | 13 | 82% | 0.1 s, and 0.5 GiB of writes |
| `sessions`, 18 s | 24.9 | 31.6, or 1.27 | 109 | 71 | 18 | 26% | 0.4 s, and 2.1 GiB |

At 2.2 GiB/s those writes are another second at most, so the last row could come to 1.22. For that, a block with sections
missing would need [a generation of its own](checkpoints.md), and a second loss could make every source run a third time.

So the goal of 1.2 times is met only at some moments. Running a quarter of the sources again takes 2.5 to 3.4 s, in which
no output can be gathered, and the job writes 2.6 to 4.3 GiB more. In `join`, no task ran for a further 3 s while the first
gathers were under way. We suspect the shared disk, whose queue was half as long again over that run, but did not show it.
