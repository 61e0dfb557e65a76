# Several links to each holder of an exchange

## The problem

A reader had one request at a time with each holder. A request reads a buffer from the disk, sends it, and only
then reads the next. With two workers, each therefore had two reads under way. A trace of `join` on two workers of two
slots showed those two streams waiting for the disk throughout, 6 ms a read. One slot of four had a task, and the
worker's loop was 28% busy.

## Options

| Option | Outcome |
|---|---|
| Reading the next buffer while one is sent | Not built. It gives two at most, and a buffer's blocks may move while it waits |
| As many links as a reader likes | A frozen reader keeps one of the holder's buffers for each, and could take them all |
| **As many as share the buffers among the holders, up to a quarter of them each** | Built. A large section is asked for in that many parts |

Workers of 2 GiB or more have four links to each of up to four holders, two to each of eight, and one beyond that.
Those under 512 MiB always have one.

## Figures

| Gathering, seconds | Before | After |
|---|--:|--:|
| `join`, 2 workers of 1 GiB, four busy cores | 8.4, 9.0 | 4.7 |
| `join`, 8 workers of 2 GiB, a quiet machine | 9.5 | 5.6, 7.5 |

The second row shows little, since that disk sets its pace. `benchmarks.joins` on four workers waited for copies for
20 slot-seconds, against 24 in two runs before, and its time followed the disk: 22.2 s against 15.9.

## What limits `join`

It took 18.3 to 22.7 s before and 18.6 and 20.6 after, against a goal of 12.

| Part | Seconds | What stands in the way |
|---|--:|---|
| Imports | 1.3 | |
| The small side and its sieve | 2 to 3 | Slots idle for about 1 s, while one task fills 107 MiB |
| Making blocks, and writing 10.7 GiB | 7 to 10 | The disk takes 2 GiB/s for its first 7 GiB or so, and then 0.43. Reads starve meanwhile |
| Gathering and merging | 5.6 to 7 | Each worker's loop is 85% busy: 2 s for each GiB that it both sends and receives. Python is 41% of that, the socket 27%, and reading the arena 10% |

Of a worker's 2,048 MiB, blocks get about 1,030. The rest is 100 of its own, 234 above the spill threshold, 126 in the
template, and 550 to 700 in four tasks. With one task at a time as the last blocks are made, about 7.6 GiB would be
written, which this disk would take at full speed. That needs a worker to know which blocks are the last, and was not built.

## What lost

- **Filling the sieve from sorted hashes** ("Try filling a sieve from sorted hashes, a stretch at a time"). For 84 million keys
  the one task took 0.8 s in place of 2.3 on a busy machine, but the sorts took 3.2 more before it. They run in parallel, so
  `join` might have gained 0.3 s, and a night with full cores nothing.
- **Lending a writer's slot while its local file is synced** was not built. Syncs took 109 of one run's 167 slot-seconds
  of writing, but only because the disk had dropped to its lower speed. In another they took 3.6, and leaving them out
  altogether gave 15.6 s against 15.9.
