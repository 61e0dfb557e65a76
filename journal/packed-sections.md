# Sections between machines

## The problem

`sessions` is twice as fast as in 0.4 on one machine, but [level with it on 14](fleet-with-cheap-tasks.md#silent-machines),
where its slots wait for sections. We took the links to be the limit. On those machines that was wrong.

## What sections shrink to

Pieces of 256 KiB on one core: the share left, and seconds a GiB to pack and to unpack.

| Data | Narrowing | LZ4 | zstd 1 |
|---|---|---|---|
| A block of `sessions`, cut for 1,344 outputs | 1.00, 0.09, 0.07 | 0.69, 1.37, 0.28 | 0.59, 2.63, 1.23 |
| One of Dask's `timeseries`, likewise | 1.00, 0.09, 0.06 | 0.88, 0.79, 0.20 | 0.78, 2.04, 1.00 |
| `anomalies`' raw readings | 0.32, 0.14, 0.07 | 0.60, 2.69, 0.39 | 0.43, 3.72, 1.17 |
| Random bytes | 1.00, 0.10, 0.06 | 1.00, 0.12, 0.05 | 1.00, 0.15, 0.04 |

A frame's integers lose their high bytes as its block is cut, so frames gain little, and mostly in text.
zstd was not worth another dependency.

## The design

A reader says what a byte less is worth, by [the packed tier's rule](packed-tier.md#the-tier). The holder packs
each buffer in place, on a thread. Checksums stay those of the plain bytes. Nothing is packed within a
machine, or when the scheduler relays.

- **No samples.** One of 4 KiB falls in a single column. So a holder goes by what each method has saved of that
  exchange, and tries one that has not paid again after 16 MiB.
- **Only bytes on their way are timed.** At first whole requests were. A holder's disk then looked like a slow
  link, and `sessions` got LZ4 on links with no limit: 25.8 s for 23.2.

## On limited links

Network namespaces under TLS, each behind `tc tbf` both ways. Every answer was right. These runs were made
with the first way of timing. With the second, two namespaces still packed at 500 Mbit/s, and did not with no limit.

| | Plain, s | Packed, s | GiB on the links |
|---|---|---|---|
| `sessions`, 2 workers on four shared cores, 200 Mbit/s | 28.2 | 20.0 | 0.51 to 0.37 |
| `sessions`, 4 namespaces of 2 workers on 32 cores, 1 Gbit/s | 36.5 | 34.4 (the machine's first run), 30.5 | 8.4 to about 6.2 |
| `join`, the same with no limit | 27.7 | 27.9 | 13.9 for both |

## On real machines

14 of 8 cores, with 28 workers. Hosts took 30 to 60% of the time of one or two, and the machines changed between rows.

| Seconds | 0.4 | Plain | Packed |
|---|---|---|---|
| `sessions` | 32.3 | | 52.1, 34.1 |
| `join`, which does not shrink | 62.1 | | 44.3, 49.7 |
| `sessions` | 45.1, 34.2 | 41.4, 37.7 | 42.8, 38.9 |

So packing showed no gain there. We then had each worker log its queues every 2 s.

- **The links were not full.** A worker received 40 to 70 MiB/s. Its event loop used half a core, and never much over 0.7.
- **Readers queued at a few holders.** Machines made from 0.5 to 4.9 GiB of blocks, as some began 4 s later or ran
  slower. At the most awaited, 19 requests shared 8 buffers. By those queues, a buffer spent about 35 ms with a
  reading thread and 15 with a packing one. We take most of that to be waits for the GIL and for a core.
- **Nobody relieved a slow reader.** One made all of its 48 outputs, while others stood idle for 12 s. A thief looked only
  at a backlog's far end. There the next job's tasks waited, whose inputs were not worth moving.

The last is fixed: a thief now looks past those to the tasks that gather. A simulated shuffle with one slow reader
takes 2.9 s for 5.0, and 2.7 with no later job.

| Also tried there, one run each before that fix, and not kept | Seconds |
|---|---|
| No change | 37.7 |
| A holder that a third of the readers wait for puts its own gathering off | 45.4 |
| That, with 24 buffers of 2 MiB | 44.2 |
| That, with packing on the event loop | 48.1 |
| No packing for links | 55.5 |
| None for disks either | 36.4 |

The hosts' noise is larger than these differences. Putting gathering off raised the rate of reading sections by
about a fifth, and then left the long tail of slow readers.

Then, in this order on one set of machines, with the fix to stealing. Every answer matched 0.4's.

| | Seconds |
|---|---|
| That fix alone | 39.9 |
| 0.4 | 39.6 |
| 16 buffers, reading threads that only read, and gathering put off | 33.2 |
| **The first two of those** | 35.0 |
| 0.4 | 37.2 |
| **The first two again** | 32.7 |

We kept those two, which are as in 0.4. They were not timed apart, and their gain is about as large as the spread.
On four cores of one machine `join` took 11.3 s twice with them, and 10.5 and 12.5 without. They were not run on 32.
One call to LZ4 for a whole buffer was not measured: that trial had a bug, and readers refused its bytes.

What is left is about 6 s of imports and the table, 7 making blocks on every core, and a shuffle that goes at the pace of its
busiest holders. Spreading sources evenly while a table is still on its way is the next thing to try.
