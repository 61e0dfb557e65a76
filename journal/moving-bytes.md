# Moving an exchange's bytes

## The problem

On 14 machines of 8 cores, a 126 GiB `join` took 59 to 78 s where its links need about 34. Slots
waited for copies for 72% of it. On one machine a 4.3 GiB rechunk in 6 KiB pieces gave no answer in
150 s. With two hops, a lost machine had every source made again.

Figures from real machines are single runs, and only those in one table were neighbours. Local ones
come from a busy machine, so CPU seconds are given where they can be.

## Where the time went

| For 1 GiB in pieces of 36 KiB | The least | Before |
|---|---|---|
| Links of 250 MiB/s | 4.1 s of one machine's | The same, but idle for a fifth of the job |
| Workers' CPU, both ends | TLS 1.4 s, as measured in memory, and the kernel 0.5 | 8.8 s, of which 6.3 on the thread that must answer every peer |
| Cutting, in the task | One copy, 0.2 s | 1.7 s: a sort, a random read of each column, and a dozen objects a piece |
| Disk | 29,000 reads | The same, one after another, taking the GIL back after each |

Python was 36% of a worker's CPU, the kernel 37% (a third of that switching threads) and the cipher
11%. So the cost was in how many things happened, and not in the bytes.

## What was kept

| Change | By itself |
|---|---|
| A buffer's reads go to the kernel together, from C. TLS decrypts all that has come in one pass | Workers' CPU for a 4.4 GiB join that spills: 35.6 s to 25.4. A read of 40 KiB takes 11 to 16 µs of CPU, and took 37 to 50 |
| Rows are scattered straight into the block, and pieces joined, in C. The bytes are the same | Cutting 64 MiB for 1,792 outputs: 108 ms to 29, and for 10: 42 to 21. Joining: 21 to 10. A frame of 300 rows costs 0.5 ms more |
| Both of those, on real machines | `join` 59.3 s to 41.7, with the links busy from the last source on. `sessions` 58.9 to 44.4 |
| A column of 64-bit integers travels in as many bytes as its source's values need | A 6 GiB `sessions` writes 7.7 GiB for 10.3, and reads back 8.5 for 14.0. It needs no further copy, unlike compression |
| With it, and others' changes meanwhile, on real machines | `sessions` 28.8 s, and 98 GiB written for 143 |
| Two hops from 320,000 pieces a machine, where it was 4.5 million in all | With the first two, the rechunk in 6 KiB pieces takes 11 s |
| Indexes of spilled blocks that miss the cache are read together, and few displace others | Not measured alone. Blocks are read in turn, so a full LRU cache never hit, and each miss read 512 KiB |

The client can't know how large a dataframe's partitions are, so the limit is a count. It bounds what
small reads can cost one disk to about ten seconds, and leaves the 126 GiB join one hop.

Shuffling 2 GiB on four workers of 512 MiB then took 6 s in 100 partitions, 15 in 1,000, 23 in 2,000
and 72 in 8,000. The last two are about 30 ms of CPU a partition, most of it pandas' and Dask's.

## Regrouping at the senders

One worker makes a group of sources and regroups it. A lost machine then costs its own sources: a
quarter of them with four machines, in the simulator. An output is read from every worker, so this
serves up to 64 of them, and not inputs that are already spread over several machines.

`b25bde1` did the same with more workers, inside each machine, so that 1,000 nodes needed 14,000
encrypted links in place of 154,000. It recovered as cheaply, but was no faster, and was deleted for
its rules. So a wide exchange still makes every source again when it loses a machine.

| 53 GiB `join` on 1,000 nodes | Seconds |
|---|---|
| At the readers, with no machine called slow | 97.8 |
| At the senders | Over 110, twice |
| The same, with teams that stay put and outputs that can be stolen | 103.4 |

Either way machines get equal shares, and the slowest sets the time while others idle. Importing
and the client's graph take the first 25 s. Binding each group to a machine only when one is free
is the next thing to try.

## Moving some sources early lost

`27642d5` sent two fifths of the sources to their readers while the rest were made, and regrouped
them there. The others took one hop, so that links were busy in both halves of the job.

| 126 GiB `join`, 28 workers | One hop | Two fifths early | All early |
|---|---|---|---|
| Simulated, links of 250 MiB/s a machine | 55.4 s | 40.3 s | 49.1 s |
| Simulated, links of 1.1 GiB/s | 20.7 s | 24.8 s (35%) | 33.4 s |
| Real machines: seconds, GiB written | **41.7**, 92 | 51.0, 105 | |
| `sessions` on real machines | **44.4 s** | 51.4 s | |

On real machines making took 8 s and one hop then kept the links full, so there was little to hide.
The early bytes moved at about half the links' rate, probably because each group waits for its
slowest source, and sources then wait for memory. A lost machine would also have cost two fifths of
all sources. It was deleted in `436388b`.

## Past 64 workers, regrouping at the senders' machines was not adopted

Past 64 workers a group is regrouped at its readers, so a lost machine has fed every block, and every
source is made again. We built the other way (`05d69cf`): a group is made and regrouped at one *site*,
which is a machine, or a run of machines if there are over 64. A reader then needs one link a site.

| | At the readers | At sites |
|---|---|---|
| Real machines, 53 GiB on 1,000 nodes: seconds | 94.5, 113.6 | **82.7, 83.9** |
| The same, GiB written | 9.1, 11.1 | **2.3, 1.7** |
| Simulated, 2.6 TB on 130 machines: seconds | **49.3** | 67.9 |
| The same, GB between machines | **2,580** | 4,299 |
| Simulated, 128 machines, in sites of 8: clean, and with a machine lost | 50.3, 114.9 | 53.5, **72.7** |
| The same, sources made again | All | **6%** |
| Clean, in sites of 2 machines and of 1 | | 82.8, 168.6 |

A group must fit in its site's memory, or it is written twice, and in a site of several machines a byte
crosses two links. So sites win where many nodes share a machine, and after a loss, but lose on a clean
night of the fleet. The way forward is probably sites of about eight machines, chosen by the size of the
data, which the client does not know when it plans.

Neither comes near the target of 30 s on 1,000 nodes. The first 20 s pass before any task ends: the
client builds the graph, and 72 processes on each machine import pandas. At the readers, TLS handshakes
then take a sixth of a worker's samples. At sites the slowest machine decides: the same work cost
workers from 76 to 209 s of CPU, by machine.

## Not built

- **Sealing large pieces with AES-GCM outside TLS** takes 0.09 s a GiB, against 0.7 for `ssl`. But it
  would be cryptography of our own, and without any TLS a worker's CPU falls by only 28%.
- **Gathering several neighbouring outputs in one request** needs no plan, but needs memory for all of
  them, and leaves the count of pieces as it is.
- **Directories that name only the holders.** The simulated 40 TB join sent 12 GB of them, until
  [sites](sites.md) left a group's directory with few readers.

## Wrong guesses

- Stealing inside a machine looked free. But a stolen regrouping is one more holder for each of its
  team's outputs, so in a wide exchange short tasks now stay.
- Teams gave way at once to a machine that was found slow. That shifted every team off its blocks
  and its open links, so they are now laid out again only between exchanges.
- An idle worker took half of another's outputs when its own were only a moment late, and 15% more
  bytes crossed the links. Outputs now leave a machine only once half have run.
