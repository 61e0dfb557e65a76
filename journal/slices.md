# Slices, halos and what a stencil spills

The `anomalies` job stored each byte ten times and wrote 17 GiB for 24 of data. The aim was 8 GiB,
which is met, and 1.7 times the speed, which is not.

## Slices inside their users

A trial ran every one of Dask's slices and takes inside its user. A user then needs the whole block,
so a merge of edges would fetch and keep whole neighbours. `graph/slices.py` does it in two cases
only: a block whose slices outweigh it four times, and a slice that is at least half of its block and its
user's largest input. Once the climatology's takes are gone, the data's own splits are their users' only
narrow input, and ordinary fusion takes them. Each pass now stores the data three times.

An array that a delayed call takes also had a task for each alias and each take's index. Those
now stay aliases and data.

## The next band

On 32 cores, 13.4 of 17.9 GiB written were source blocks. We take them to be those of the next round's
first band, which are made early for their edges. Two changes follow.

- **A team has room for them** (`Parts.held`), as far as its machine has workers.
- **A detour that leaves more to keep is undone** (`graph/ordering.py`). To let such a block go, the
  order smoothed it, which needed the band after that. At first every detour that grew was undone, and long
  matrix products then kept all their blocks. Now it is only where one user is large and the rest are small.

Making those blocks again later was not built. It calls a user's function twice with no failure to excuse
that, and costs 4.8 core-seconds a GiB where spilling costs 0.8 of the disk's.

The job's graph in the simulator, on one machine of 8 workers. Each row adds a change.

| | Seconds | GiB written |
|---|---|---|
| Before | 39.4 | 2.5 |
| Slices inside their users | 34.4 | 2.5 |
| Detours undone | 31.5 | 1.9 |
| Teams of four in place of two | 27.1 | 0 |

On four machines of two workers, where teams can't grow, undoing detours gained nothing: 31 s either way.

Real runs on 32 cores, one each, on a host that took up to a sixth of the cores' time, before results were packed:

| Team | Seconds | GiB written | GiB over loopback | Slot-seconds waiting for memory |
|---|---|---|---|---|
| 2 | 69.4 | 17.5 | 30 | 116 |
| **4** | 60.7 | 9.0 | 43 | 80 |
| 8 | 63.2 | 3.6 | 49 | 18 |

So a wider team trades writes for copies within its machine. With packing, two full runs took 62.3 s and
wrote 4.0 and 4.2 GiB.

## What limits it

Half the data, one run each on one machine, with equal answers:

| | Seconds | GiB written | Slot-seconds running | Waiting for sections |
|---|---|---|---|---|
| 0.4 | 33.4 | 6.1 | 802 | 114 |
| **These changes, packing, and data links on threads** | 29.5 | 2.1 | 590 | 223 |
| The same, with data links on the event loop | 27.1 | 1.3 | 597 | 112 |
| The same, with no huge pages in the arena | 30.1 | 2.2 | 556 | 254 |
| The same, with windows of 2.5 tasks a slot | 29.1 | 2.7 | 544 | 229 |
| The same, with teams of two | 28.1 | 2.8 | 525 | 203 |

Pacing was thought to empty a third of the slots, and takes 3 to 5%. Gathering sections takes a quarter.
A band's outputs are neighbours in the order, so all of a team's slots wait for them at once, and a
longer window holds only more of the same. Mixing them with the next band's reads might hide that, for
another band's memory. It is not built. Reading, smoothing and forecasting alone held slots for 13 s of the 29.5.

The first pass needs four days of each series, and exchanges all. Pushing that slice through the rechunk
is not built either: Dask gives a merged block the type of its first piece, or a mask if any has one,
so leaving pieces out could change a result. A later design [crops them](crops.md).

## Other jobs

`python -m benchmarks.arrays`: four workers on four busy cores, three runs of each version. Other parts
of the system changed too. Every answer had the same bytes.

| Job | 0.4, seconds | Now | 0.4, MiB moved | Now |
|---|---|---|---|---|
| Two stencils | 2.0 to 2.4 | 1.8 to 2.1 | 72 to 107 | 46 to 88 |
| A rolling mean | 2.7 to 3.7 | 2.4 to 3.3 | 122 to 187 | 45 to 118 |
| Monthly anomalies | 2.5 to 3.1 | 1.3 to 2.6 | 1,120 to 1,183 | 106 to 486 |
| Daily anomalies | 6.2 to 6.9 | 5.7 to 7.5 | 4,552 to 4,670 | 4,459 to 4,575 |
| `diff` | 1.2 to 1.5 | 1.0 to 1.1 | 10 to 16 | 13 to 15 |
| A product of misaligned arrays | 1.2 to 2.0 | 1.2 to 2.0 | 114 to 148 | 106 to 134 |
| Less a sliced mean | 0.8 to 0.9 | 0.6 to 1.0 | 17 to 68 | 30 to 57 |
| A matrix product of slices | 2.0 to 2.3 | 1.5 to 2.5 | 862 to 1,009 | 826 to 1,019 |

Only the daily anomalies wrote anything: 629 to 826 MiB before, and 641 to 924 now.
