# A packed tier between memory and disk

## The problem

On 8 workers of 4 slots that share a disk, `sessions` wrote 28 GiB and took 36 to 45 s, though its
functions need 5. In a worker's timeline, writes fell to about 60 MiB/s once it had written 1.5 GiB,
reads starved behind them, and for seconds no task ran. [Compression](compression.md) was off, since
LZ4 alone is slower than a good disk.

## The codec

Stored results in pieces of 256 KiB, on one core of a shared machine: the share left, and GiB/s to
pack and to unpack. The last three columns are blosc2 4.18 with words of 8 bytes.

| Data | Narrowing | LZ4 | Shuffle, LZ4 | Bit shuffle, LZ4 | Shuffle, zstd 1 |
|---|---|---|---|---|---|
| `sessions`' histories | 0.38, 6.6, 9.9 | 0.38, 0.7, 1.8 | 0.27, 1.0, 3.3 | 0.30, 1.7, 4.1 | 0.19, 0.6, 1.8 |
| `anomalies`' readings | 0.32, 8.3, 13.5 | 0.60, 0.4, 2.0 | 0.42, 1.4, 3.1 | 0.32, 2.3, 3.3 | 0.33, 0.6, 2.1 |
| TPC-H `lineitem` | 0.36, 5.7, 8.6 | 0.42, 0.6, 1.5 | 0.45, 1.1, 2.9 | 0.37, 2.0, 4.2 | 0.27, 0.6, 1.6 |
| Its comments | 0.80, 6.5, 9.4 | 0.45, 0.4, 1.5 | 0.80, 1.3, 3.7 | 0.62, 1.9, 3.6 | 0.45, 0.8, 1.7 |
| Dask's `timeseries` | 0.48, 7.2, 8.6 | 0.70, 1.0, 1.7 | 0.52, 2.0, 4.7 | 0.45, 2.1, 4.3 | 0.42, 1.0, 2.1 |
| Prices, as floats | 0.25, 4.1, 7.9 | 0.57, 0.4, 2.0 | 0.88, 2.2, 6.5 | 0.59, 1.8, 4.1 | 0.59, 0.7, 1.3 |
| A smooth field with noise, float32 | 0.56, 6.3, 5.0 | 1.00, 3.5, 8.8 | 0.63, 1.4, 3.1 | 0.63, 1.5, 3.2 | 0.56, 0.7, 1.9 |
| The same, float64 | 0.74, 5.3, 5.9 | 1.00, 5.3, 8.8 | 0.76, 2.3, 5.7 | 0.76, 1.8, 3.1 | 0.76, 1.2, 4.2 |
| Normal floats | 1.00, 6.2, 9.1 | 1.00, 5.5, 8.7 | 0.95, 1.8, 3.7 | 0.91, 1.8, 4.0 | 0.88, 0.9, 2.2 |

Bit shuffling is about as small and a third as fast. Importing blosc2 brings NumPy, and left a
process at 32 MiB, an eighth of a small node. So we wrote narrowing, 250 lines of C, and kept LZ4 for
what that leaves. The pieces of earlier releases are a subset of the format.

## The tier

A packed copy has its place on disk from the start, as in Linux's zswap. So the rest of the worker
sees a spilled copy, and a flush can't meet the spill limit. The driver samples, and only for a copy
that shrinks asks the core for room. With none, or too little, it is packed on its way to the disk.
Packing in place would need no room, but nobody could read the copy meanwhile; it was not built.

A saved byte is worth its write and read, times the share of the time that the disk would be busy
without packing, times the cores that could pack. Counting plain bytes keeps packing from turning
itself off. Data that won't shrink costs at most 32 samples of 4 KiB for each 8 MiB.

## Why `join` wrote 87% of its blocks

Not while they were made: a third of the writes came as the merges began. Of 1,994 MiB, eight
outputs that were all being gathered at once took 472, room was cleared for four merges of 200, and
`spill_at` kept 240 free. But the disk fed only one or two merges. Now no further output is begun
while a twentieth of the cap is on its way, and nothing is written idly meanwhile unless results are
being made. What is left is near the floor: 2,360 MiB of blocks, and room for about 1,000.
Between real machines that rule [cost time](fleet-with-cheap-tasks.md#silent-machines), so it holds only on one.

That hid a disk that slowed after its last write, so a simulated job took 31 s for 21. Reads of large
sections are now timed too.

## Figures

One worker of 4 slots and 2 GiB with its share of the job, on four cores of a shared machine. The slow
disk had its calls delayed to an eighth of 2.2 GiB/s for writes and 2.9 for reads. One run each, in
seconds and MiB written. Rows with the slow disk compare with the release, so include other changes.

| | Before | After |
|---|---|---|
| `sessions`, packing and threads alone, own disk | 10.7, 3,736 | 10.8, 1,694 |
| `join`, the limit on gathering and threads, own disk | 8.6, 2,232 | 7.6, 1,792 |
| `sessions`, slow disk | 26.7, 3,444 | 13.6, 1,293 |
| `join`, slow disk | 18.6, 2,016 | 13.7, 1,456 and 14.3, 1,400 |

## Loops and streams

`nearly-full-loop` took 6.9 s to Dask's 19.9, but wrote 11.4 GiB and read none: each round was forecast
to need both states. A worker now writes ahead only while what it stores is growing. It then
wrote 128 and 192 MiB, in 4.9 and 5.8 s, with a floor of 3.7.

`slow-storage` took 8.6 s to Dask's 9.9, with 32 slots on four busy cores. Later, with the cores quieter,
it took 4.9 and 5.4, with a floor of 3.2; Dask was not run again. It wrote nothing. Before it,
importing in 16 slots and their base at once took 7 s.

## Not built

- **Packing blocks.** Sections are read where they lie. They are two thirds of what `sessions` still writes.
- **Importing a client's libraries on workers when it connects.** Imports are 3.6 s of `join`, one of them
  the client's. But a plugin that comes later may install another version, or set what is read at import.

## The rules in detail

### Compression and the spill folder

A result of 256 KiB or more that must be spilled is first compressed, or *packed*, if a sample
shrinks by a fifth and that saves more disk time than it costs CPU time. The worker measures both,
so there is no setting. Results and shuffled data that travel directly between machines are
compressed by the same rule.

Integers, times, smooth floats and floats with up to 6 decimal places are narrowed to the bits that
they need. Text uses LZ4, which pays only with a slow disk or network. Noisy floats are left as they
are, and so are a shuffle's blocks in memory and on disk.

A compressed result stays in memory, under `RESULTS`, until few others are left to compress. It
counts as spilled from the start, and takes its full size of `spill_limit`. A worker that stops
writes it out, but one that is killed loses it. A task that reads one straight from disk needs room
in the spill folder for an uncompressed copy, beyond `spill_limit`.

A worker that starts with the same `--spill-dir` offers the scheduler what is there. Results that
are still needed and current are used, after a checksum, and the rest are freed. If a smaller cap
has no room to list them all, the log says so, and the others stay in the file for a later start. The files are removed
only on an exit that leaves nothing in them.

Workers may share a folder. Each takes the file that has its name, or else any that is free. If a
worker of the same name still has that file, the new one waits for it to exit if it has had SIGTERM,
and otherwise for 20 s. It also waits for any worker that has had SIGTERM before it creates a new
file.
