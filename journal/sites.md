# Two hops at any width

## The problem

Past 64 workers a group of sources was regrouped at its readers, so a lost machine had fed every
block, and every source was made again. The simulated 40 TB join also sent 12 GB of directories. Up to
64 workers a group was regrouped by its maker, and was suspected of being written twice.

[An earlier try](moving-bytes.md#past-64-workers-regrouping-at-the-senders-machines-was-not-adopted)
(`05d69cf`) made and regrouped each group at one *site*, and lost on a clean night. That was blamed on
bytes that cross two links. The cause was the size of a group.

Figures are simulated unless they say otherwise, with `run_join` of `simulator/fleet_join.py`.

## A group is only as large as its pieces need

Groups were sized for the fewest pieces in both hops: the square root of twice the outputs. One that
outgrows its site's memory is written, read back and written again. Now a group is only as large as
brings the second hop down to 160,000 pieces a machine, which is half of what one hop is allowed.

| | Seconds | GB written | With a machine lost | Sources again |
|---|---|---|---|---|
| **2.6 TB on 128 machines** | | | | |
| At the readers | 50.3 | 1,356 | 117.5 s | 99% |
| At sites of 2 machines, groups as before | 67.5 | 1,866 | | |
| At sites of 2 machines, groups of 15 | **44.0** | 1,288 | **47.9 s** | **1.6%** |
| **384 GB on 28 workers of 3 GiB** | | | | |
| Groups as before | 156.1 | 554 | | |
| Groups of 11 | **98.7** | **344** | | |
| **768 GB on the same** | | | | |
| Groups as before | 394.0 | 1,306 | | |
| Groups of 47 | 299.4 | 1,079 | | |

So the double write was real. It remains in the last row, where 47 partitions of 64 MB pass a worker's
room. Smaller groups would serve there, but would be a cliff for small partitions, and the client
can't tell which a dataframe has.

There are as many sites as a reader may have links, which is 64. Sites of one machine would make a loss
cost exactly its share, but each output of the fleet would take 2,000 requests.

## A group waits until a site is free

A group's sources wait in a lane like other roots. The worker that takes one takes them all, and shares
them with its site. Their regrouping goes to the site that has most of the blocks. So the scheduler
keeps no seats, lost groups spread over all sites, and inputs that are already placed need no plan of
their own.

| | Before | Now |
|---|---|---|
| 140 workers on 14 machines, of which 3 are 2.5 times slower | 46.2 s | 20.4 s |
| The same at `9077d7c`, and then if outputs can't be stolen | | 21.2, 28.2 s |
| 5,000 partitions that are kept on 28 workers, links of 250 MB/s | 41.7 s, 79 GB sent | 30.5 s, 77 GB |
| 12,000 such partitions | 100.6 s, 191 GB | 87.4 s, 234 GB |

## A site must say no

At first a site took a group whenever any member ran out of work.

- Its quickest member then set the pace. With one of 140 workers 2.5 times slower the join took 24.9 s,
  and 20.9 once a site refused while a member had a long backlog, and 16.2 with today's limit.
- That counted only *earlier* tasks, so that lost sources would not wait behind outputs. But in a large
  graph groups become ready out of order, and a site that had a later one took every earlier one. It
  showed at 2,000 workers and not at 500. The 40 TB join took 80.1 s with no limit.
  Now any group's tasks count, and outputs do not.


A site of 71 workers first had two *crews*, each making a group, to halve the requests of a regrouping
(`9077d7c`). On 568 workers with three slow machines that took 25.0 s, since one crew's backlog kept the
other idle. A looser limit took 22.0 s, and no crews 22.1. Crews were deleted: a slow machine then ends
with fewer groups in hand.

## 1,000 real nodes

On 14 machines of 8 cores the 53 GiB `join` took 77.7 s at `9077d7c`, in one run, where it had taken
95 to 114. The target of 30 s is missed.

| Seconds | What |
|---|---|
| To 21 | No task ends. Each machine's 72 processes spend 125 s of CPU importing pandas and Dask |
| 21 to 34 | Most sources and regroupings |
| 34 to 52 | A tail, as ever fewer workers are busy. This was before a site could say no |
| 52 to 68 | Merges |
| 68 to 77 | The client fetches, opens and joins 48,000 small frames |

One machine's imports, tasks and workers took about 400 s of CPU, which is 50 s of its 8 cores. Imports
and tasks alone are 32 s, so no way of moving bytes meets the target. A worker's profile is flat, at about
0.3 ms a request for both ends. Pausing the collector while the client opens its results took that step
from 6.1 s of CPU to 3.2.

## The 40 TB join

Its true floor is the disks': about 12 of a worker's 16 GB are room for results, so 8 GB are written and
read back, in 32 s. Its tasks need 25 s, and its links 16 s, or 32 now that a byte crosses two. The 16 s
that `fleet_join` divides by supposes that every byte of memory holds results.

| | At the readers | At sites |
|---|---|---|
| Seconds | 55.6 | **53.0** |
| Directories | About 12 GB | **236 MB** |
| TB between machines | About 40 | 78.7 |
| TB written, and read back | 20.6, 20.0 | 23.9, 20.1 |

Only a group's own site now reads its blocks, so few workers need its directory. The aim of 1.5 times
the floor is missed: 53.0 s is 1.66 times 32. What was really written and read takes the disks 44 s, since
[writing ahead](fleet-night.md#a-join-of-40-tb) plans for four fifths of the room, and no block goes until its
exchange's last output is made. A lost machine was not simulated at this size.

## The rules in detail

### Two hops

A very wide shuffle takes two steps, so that its pieces don't become tiny. That starts at 320,000
pieces (inputs times outputs) for each machine, or at more than 64 each of workers, inputs and
outputs. Groups of inputs are then first combined into larger pieces:

| Cluster | A group is combined on | A byte crosses the network | A lost worker or machine means recomputing |
|---|---|---|---|
| Up to 64 workers | One worker | Once | Its own inputs, as with one step |
| More, on 8 to 64 machines | One machine | Once | That machine's inputs |
| More, on fewer machines | Part of a machine | Once | The inputs of that part |
| More than 64 machines | A 64th of them | Up to twice | A 64th of the inputs |

A group's bytes also cross twice if its inputs are already spread out, and are written twice if it
does not fit in memory where it is combined. Workers that join are used for the remaining tasks, and
one that retires hands its blocks over.
