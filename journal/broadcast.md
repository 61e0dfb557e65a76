# Passing a hot result on as it arrives

## The problem

A hot result went down a tree one whole copy at a time. Each level cost two copies' time, since a
machine served two others. 1 GiB took 38 s to reach 28 workers on 14 machines, where one link needs
4 s, and a night's slots all waited for its table and its model.

## Options

| Design | Time, in copies over one link | |
|---|---|---|
| Whole copies down a binary tree | Up to 2 for each level | What we had |
| Pieces down a binary tree | 2, and a few hops | Built. It is used when a chain's hops would cost more than a copy |
| Pieces down a chain of machines | 1, and a hop for each machine | Built, and the usual case |
| Two trees that carry a half each, or a swarm | 1, and a few hops | Not built. A copy would have several senders and no single length, which repair and the checksum rely on |

On idle machines a hop costs one piece of 256 KiB and a delay, about 1.3 ms at 250 MiB/s. So with faster links a
chain of thousands of machines is no better than the tree, and both miss 1.5 copies' time.

Simulated, 2 GB on links of 250 MiB/s, in copies' time (7.63 s). Faults strike a relay at 2 and 3 s.

| Machines and workers on each | Whole copies | Pieces | With faults |
|---|---|---|---|
| 14 and 2 | 5.06 | 1.01 | 1.06 if one loses power, 1.09 if one sends at a tenth |
| 500 and 4 | 10.16 | 1.09 | 1.28 if one dies and one sends at a tenth |
| 2,000 and 1 | 12.01 | 1.35 | 1.44 with the same two, 1.40 if one loses power |

32 MiB reaches 72 workers on each of 14 machines in 0.6 s, against 1.2. With real processes in six
network namespaces limited to 250 MiB/s, 1 GiB took 4.6 s against 9.9 (one run of the old code).
In five namespaces most runs took 4.8 to 6.2 s, and the worst 13.9, on a host that was overloaded
and slow to give new pages.

## What keeps it safe

- A partial copy is lent only to a `Follow`. It has no number, so it is not on record and can't vouch.
- A relay holds its last piece back until the whole has passed its checksum. If that fails, it and
  its followers begin afresh, so one bad byte is reported once, by the first to receive it.
- Nobody waits at the scheduler, and nobody is put behind its own follower. So every line ends at
  a holder, and when the result is lost the scheduler tells every follower.

## Finding the slow one

Everyone behind a slow link is slow, so a rate says nothing. Each piece says how much its sender
has, and a receiver complains only if it falls behind its own sender, or hears nothing for 0.3 s.
Either end may be the cause. The receiver goes to the end of the line first; if the next one
complains too, or the receiver is last already, the sender does. One that lags behind two senders is
itself the cause. Bytes that have come are kept, so a wrong guess costs one connection.

## What failed

- **Blaming workers, not machines.** A slow machine's second worker took the first one's place as
  sender: 1.71 copies' time among 2,000 workers. Now only the worker that brings a result into a
  machine sends it on.
- **Preferring a healthy far sender to a suspect near one.** Three workers each fetched over one
  slow link, and others were put behind them: 1.60 against 1.05.
- **Moving all of a slow holder's followers** sent its own machine's workers to the end of the chain.
- **Needing two accusers.** A slow relay with only the last machine behind it was never moved: 1.80
  against 1.09. Trying each fault at every place in the chain found it.
- **Moving at every complaint.** A random seed had a receiver go back and forth for ever between two
  copies on disk, each of which is read from its start. Now each holder is tried once, and every
  move doubles the time until the next complaint.

## On a fleet

The lake night's table and index, 272 MB, took 2 s to reach 32 machines and 8 to 10 s to reach 250. A hop was
priced at 1.4 ms, so they went down a chain. On 21 real machines, neighbours in it finished 10 to 130 ms apart.

Simulated on 250 machines, in seconds until half and all have both. One link needs 1.0 s. With uneven links,
three in ten are 1.5 to 3 times slower.

| Links, and the least delay of a hop | Chain | Chain, with takeovers | Tree | Tree, with takeovers |
|---|---|---|---|---|
| Even, 0.2 ms | 1.2, 1.4 | 1.3, 1.4 | 2.2, 2.3 | 2.2, 2.2 |
| Uneven, 0.2 ms | 3.5, 3.7 | 3.0, 3.7 | 3.8, 4.1 | 2.9, 3.8 |
| Even, 10 ms | 3.6, 5.9 | 2.6, 2.9 | 2.5, 2.7 | 2.5, 2.6 |
| Uneven, 10 ms | 5.7, 8.0 | 4.0, 5.7 | 3.9, 4.3 | 3.4, 4.1 |
| Uneven, 20 ms | 7.8, 12.1 | 5.0, 6.8 | 5.5, 6.0 | 4.5, 5.2 |

So a hop is now priced at 11 ms, which gives that table a tree on more than 50 machines. And a machine that
has finished *takes over* a receiver from behind one that has not: at the middle of the line, and then at its
quarters. That needs no knowledge of what is slow, and costs up to one more link for each machine.

A first try made the tree look twice as bad. Each of two broadcasts was expected to have half a link, so
healthy receivers complained. And the simulator passes bytes on in runs of 90 ms, which queue at every level
of a tree, so the table above used runs of 8 ms.

**Pages.** On the 21 machines no byte moved for the first 1.2 s. Eight workers were making 2.2 GB of pages on 32
threads, and the cores then idled while the link worked. Meanwhile 36 receivers complained, and whole machines
went to the end of the line. Pages are now made a little ahead of the pieces, and a new sender has 0.9 s for its first word.
With both, on 21 machines and in one run each, the last worker had its copies after 2.8 s against 3.7, with 13
complaints against 36. The reads waited 393 slot-seconds for copies against 473. That chain's hops still cost about 70 ms each.

**Dropped tables** were a wrong guess at why slots wait for copies. In that run 5 of 168 workers dropped the table or its
index, in the last 7 s of 32 of reading, and one fetched it again, in 0.3 s. The reads waited 473 slot-seconds for
copies, which is the broadcast's 2.8 s for each worker. On 2,000 workers, 8 to 10 s are likewise 17 to 21 of the 25 to 29%.

**Reading meanwhile** was not built. A file's read is fused with its merge, so that needs another rewrite of the graph.

## What is left

One process on each machine both decrypts and encrypts, which took about 4 s of CPU a GiB in the
namespaces: a whole core at 250 MiB/s. Sending on from a second worker would halve that. A holder that
is slow and the only one sets everybody's pace.
