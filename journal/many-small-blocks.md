# Arrays of many small blocks

An array of 172,032 blocks of 128 KiB, with a sum, a model and a stencil, took 26 s on 14 machines
whose workers were mostly idle. The client worked for 6 to 9 s first, and then the scheduler's core
was full.

| The client alone; CPU seconds on a busy machine | Before, 2 runs | Now, 3 runs |
|---|---|---|
| From building the array to the first batch | 5.1 to 5.6 | 3.4 to 4.0 |
| To the last batch | 10.0 to 10.3 | 5.7 to 6.8 |
| Scheduled tasks | 802,819 | 539,396 |
| MB of tasks | 514 | 322 |

It has not been run on many machines since.

| Change | Gain by itself |
|---|---|
| An overlap's task cuts the edges of its small neighbours itself | 172,000 tasks. In two dimensions it saves eight a block |
| Two levels of a reduction of small values are one task, with the same tree of calls | 91,000 tasks. With the row above, 75 MB |
| A template's body is compressed | 118 MB |
| Tasks are made and renamed in C, and parts that can be in no cycle are hidden from the collector | Not timed alone. With the fewer tasks, collecting fell from 1.6 s to 0.45 |

## Which edges

A task that cuts an edge needs the whole neighbour, which [slices](slices.md) ruled out for large
blocks. CPU seconds of six workers and their scheduler for a stencil and a sum, one run each:

| Blocks | KiB each | Edges as tasks | Edges inside |
|---|---|---|---|
| 11 x 11 x 11 | 72 | 11.9 | 3.0 |
| 48 x 48 | 242 | 11.9 | 5.5 |
| 8,000 | 242 | 13.8 | 10.4 |
| 4,000 | 256 | 6.1 | 6.3 |
| 40 x 40 | 256 | 5.6 | 5.4 |
| 11 x 11 x 11 | 256 | 12.4 | 14.7 |

So it stops at 256 KiB. The load varied between runs, and the rows at 242 probably overstate the
gain.

A neighbour on another worker is now copied whole. These are single runs of 16 workers of 192 MiB on
four cores, over loopback, with a depth of 1:

| Blocks | KiB each | MiB copied, edges as tasks | Inside | CPU seconds, edges as tasks | Inside |
|---|---|---|---|---|---|
| 2,000 | 234 | 3 | 37 | 6.7 | 6.3 |
| 60 x 120 | 242 | 18 | 1,502 | 36.2 | 19.2 |
| 11 x 11 x 11 | 191 | 49 | 799 | 19.5 | 10.7 |

So near the limit, each CPU second saved costs about 85 MiB of copies. A network with much less than
0.7 Gbit/s for each core may lose by that. Our real machines have about 0.17, so a grid's blocks must be
under 32 KiB. That limit comes from this arithmetic, and no grid was timed on them.

## Not chosen

| Design | Why |
|---|---|
| Making once the array that a delayed call also takes | Its summary could then not be fused with it, so a block would still have three tasks. Dask also repeats it on purpose, to keep less |
| A body as a literal that its tasks take | Not built. It would save about 300 bytes more, but add an input to every task |
| Several blocks in one task | That is a tile |
| Joining a user's own reduction | Its partial results may be of any size |

What remains before the first batch is flat: making 710,000 tasks with their keys is about half, and
numbering, ordering and looking for parts most of the rest.

## The night's first batch

It is no sooner: 1.8 to 2.4 s for 3.1 million tasks, and 4.1 for 6.2 million. A fifth to a third is
the kernel's, clearing pages for numpy's temporary arrays. An allocator for numpy that kept 16 freed
blocks for reuse gained nothing (1.9 s against 1.8, and 4.9 against 4.1), and was dropped. The rest
is a dozen passes over all tasks or edges. Starting much sooner means sending tasks before the whole
graph has been read, when their uses and chains aren't yet known.

Later work on both is in [Sending a large graph](sending-large-graphs.md).
