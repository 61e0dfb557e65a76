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

## Making only lost sections again

Not built. Every source must still run, and in these jobs cutting and storing its block is a fifth to a
quarter of its time. The rest of the gain is in writes, which we did not measure. A block with sections
missing would need [a generation of its own](checkpoints.md).
