# Joins, sorts and rechunks as exchanges

## The problem

[Dask's task shuffle](shuffles.md) moves the data once for each stage, and makes a task of every
piece. On loopback that hid. On 14 machines a 126 GiB join copied 461 GiB, spilled 304 GiB and took
294 s, against Dask's 194 s. On 1,000 nodes a smaller one gave no answer.

Figures below are single runs on 14 virtual machines of 8 cores. Their links carried 510 MiB/s a
machine at first and 190 to 290 later, and one Python loop took 0.4 s on some and 1.2 s on others.
So only neighbouring runs can be compared.

## Keep what was sent, or what arrived

| Design | |
|---|---|
| **Pull, in one hop.** A source becomes one block that stays where it was made. A reader gathers its section of every block just before it runs | A byte is written at most once and sent once. A lost worker costs its own blocks. There are sources × outputs pieces |
| **Two hops.** Sources are cut for a few teams, a task in each team regroups them as they come, and outputs are gathered inside the team | Sending overlaps making, as in a push. Pieces stay large. A lost worker needs its share of many sources again |

Both are built from the same blocks and the same exchange task, so the second is only a different
plan. With 28 workers of 4 slots and 3 GiB, and 64 MiB partitions:

| | One hop | Two hops, a team for each worker |
|---|---|---|
| `join`, 126 GiB: seconds, GiB written, GiB sent | 64.4, 90, 115 | 66.6, 130, 120 |
| `transpose`, 112 GiB | 35.8, 73, 105 | 48.8, 114, 106 |

Overlap was expected to win, and did not: making takes a fifth of the time, and two hops lose as
much again afterwards, when the links are idle. So one hop is used until its pieces are too many, or
a reader would need more than 64 links. [Moving bytes](moving-bytes.md) has the later designs.

The price of regrouping at the readers is recovery. First-hop blocks are let go once they are regrouped, so a lost
machine means that every source is made again, though only its share is sent. Keeping them would
write everything twice, and 220 GiB of input twice did not fit these machines' disks.

## Two hops on 1,000 nodes were spent on handshakes

`transpose` of 8,000 blocks first took 46 s, and `join` of 50,000 partitions collapsed: workers
timed out on each other, were taken for unreachable, and had their blocks made again. A profile
had a third of the CPU in OpenSSL, with 1,100 new connections a second on each machine. A handshake
cost 4 ms, because these hosts prefer P-384; with X25519 it costs 0.7 ms. The choice of group
[stays with the host](transport-security.md), so the plan had to need fewer links.

| Change | Effect |
|---|---|
| A group's sources are made on a few workers, and sections leave in full packets | `transpose` 46.3 to 37.5 s |
| Sources are not stolen while the job is still arriving | 34.2 s |
| Each regrouper always asks the same makers, and keeps up to 192 links at 256 MiB | By count, 154,000 handshakes for the large join instead of 700,000 |
| A task whose inputs are being gathered is not recalled | 70 GiB sent fell to 64, for 62.5 of input |
| Sources wait for their regrouping when memory is full | The large join wrote 199 GiB. Before, it passed 320 and filled a disk |
| A busy holder gets 15 s more for a handshake, and is asked twice; readers stop asking when the scheduler gives up on it | No more storms of abandoned handshakes |
| A merge's two exchanges share one layout, and short sources are never stolen | The large join's 55 s standstill went, and it finished in 285 s |

The standstill took four runs to explain. Idle workers steal from the far end of a queue, which is
where the small side of the merge waits. Each of its groups ended up on 180 workers.

## Exactly Dask's outputs

The first exchanges sent every frame that looked flat as columns, and imitated pandas when they
joined them. Each imitation had a gap. A `MultiIndex` level with a missing label was sent as floats
and read as integers, empty outputs took Dask's placeholder category, and partitions of different
types were joined in one step where Dask takes several.

Now a frame is flat only if its index is of one plain type and every column is of a listed class.
Any other is split as Dask splits it, and joined by Dask's `concat`. That is exact where Dask takes
one step. Past 32 partitions, or when it joins neighbours first, an output's types also depend on
rows for *other* outputs that it met on the way.

| Option | |
|---|---|
| Always follow Dask's stages | Exact, but moves the data two to four times. Kept where the description of the frame shows that values matter: unknown categories, a `MultiIndex`, an index of objects |
| Every source tells every output its types | Sources × outputs pieces, even for sorted data, which has about one for each source |
| Only unexpected sources tell every output | Not enough: an expected `float64` source widens a `float32` one that it meets |
| **One task surveys a note from each source** | One more task, and a small note in each block. If it finds a difference, outputs repeat Dask's concatenations with stand-ins |

Medians of three, in seconds, for 8 million rows in 200 partitions on 4 slots. Both versions ran at
once on a busy machine, so differences under a fifth are noise.

| | Before | After |
|---|---|---|
| `merge` | 3.1 | 3.0 |
| `merge`, two hops | 2.6 | 3.1 |
| `shuffle` | 3.0 | 3.1 |
| `sort_values` | 4.3 | 4.2 |
| `sort_values` of sorted rows | 0.45 | 0.60 |
| `shuffle`, `float32` and `float64` in turn | 12.2 | 15.1 |

In CPU seconds in one process, 100 partitions took 4.1 before and 4.6 after to merge, and 2.4 and
2.5 to shuffle. 1,100 partitions of 30 rows took 49 and 59 to shuffle, in one run each.

The stand-ins are empty frames, which relies on pandas 3 counting their types. An index needs more,
since pandas infers its type from its values, and keeps a range while it is evenly spaced. So a note
has a label of each kind, and an outline of up to 64 runs of rows for one output. A source with more
runs is taken to break any range that it joins before the last stage.

A rechunk takes one step where Dask plans several, each of which casts a piece to the type of its
block's first. That shows if blocks differ in dtype. Following Dask's steps would move every such
array two or three times. So each part of the array has a survey, of just the sources that Dask's
steps would tie to it, and outputs repeat the casts if the types differ. Without that, 20 of 63
random rechunks of mixed blocks were wrong.

`tests/exchange/test_differential.py` compares random types, shapes and operations with Dask.
The first exchanges fail 19 of its first 100 seeds for dataframes.

## What lost

- **Equal shares of sources for each machine** (`ee445d8`). One machine had sent 12.5 GiB and
  another 3.8, which looked like the bottleneck. Equal shares took 69.1 and 54.8 s against 64.4 and
  35.8: machines that make blocks quickly also send them quickly.
- **Fewer teams.** With 28 or 42 in place of 70, `transpose` took 43.2 and 35.7 s against 34.2.
- **Stealing a team's short tasks from another machine.** Serving them over TLS costs the slow
  machine more than running them.

## What still stops 1,000 nodes

Seventy-one nodes share eight cores, so the slowest machine's CPU is the limit, and teams are of
equal size whatever a machine's speed. Importing Dask and pandas in every node takes the first 6 to
15 s. For 50,000 partitions the client spends 15 s on the graph, and about as long opening and
joining the results.

In the simulated fleet, a 40 TB join would have the scheduler send about 12 GB of directories,
since each of 150,000 regroupings is told where 4,000 blocks are.

## Wrong guesses

- A finished exchange's blocks looked as if they were about to be freed, since their only user had
  ended. Workers waited for that, and a 17 s join took 29.
- Dask's `meta` was taken to be empty. After `value_counts` it has a row, which was sent as data.
- An exchange that the disks can't hold can't be told from its first partitions, which may be the
  only large ones. It fails once it has 40% of all room and points to 1.5 times that room.

## The rules in detail

### Rechunks, and slower cases

A rechunk is split into independent bands where it can be, and bands of about equal size each stay
on one worker or machine. If its result is only sliced, as in `x.rechunk(...)[:4]`, only the box
around those slices is sent. A block that is shorter than its `chunks` say may then raise
`ValueError`.

| If | Then |
|---|---|
| One output's shuffled rows fit on no worker's disk, and are over 80% of the largest cap | It fails with `TaskMemoryError`, before anything is gathered. The message says whether skew is the cause. If it is not, use more partitions |
| The workers' memory and disks can't hold the data, and there is no [store](../docs/guides/store.md) | It fails with `ClusterFull` when they are full. If its first partitions predict 1.5 times their capacity, counting whole disks and workers that have just left, it fails when they are 40% full |
| There are over 32 partitions, and unknown categories, a `MultiIndex` or an index of objects | It follows Dask's own stages, and moves the data once for each. `categorize` or `reset_index` avoids that |
| A frame has a `MultiIndex`, `attrs`, lists, intervals or Arrow booleans | It is slower, since pandas cuts and joins each piece. As on Dask, each piece of a `MultiIndex` carries all its partition's labels |
| Partitions differ in their types or their pandas blocks, as when only some files have a null in a column of integers | Each output is copied once more, and a merge is not sliced |
| Partitions differ in their columns, categories or index types, or a column has three types or more | Each output repeats Dask's concatenations, so its cost grows with the number of inputs |
