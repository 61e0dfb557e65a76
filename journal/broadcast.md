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

A hop costs one piece of 256 KiB and a delay, about 1.3 ms at 250 MiB/s. So with faster links a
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

## What is left

One process on each machine both decrypts and encrypts, which took about 4 s of CPU a GiB in the
namespaces: a whole core at 250 MiB/s. Sending on from a second worker would halve that. A holder that
is slow and the only one sets everybody's pace.
