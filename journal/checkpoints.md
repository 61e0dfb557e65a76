# A second copy where losing the first would cost more

## The problem

Nothing weighed a result's lineage. A 25 s stencil with 10 MiB of state did not end when one node in ten died
every 8 s, and four shuffles in a row took 3.8 times as long. Each loss sent the job back to its start.

## The design

My first thought was a second copy of each result whose lineage is long enough. That protects nothing: the
copy is freed with the result, a fifth of a second later. What a loss needs is a whole *cut* of the graph that outlasts its use.

| Option | Outcome |
|---|---|
| Add up each task's lineage as it finishes | Not built. Every task pays, and sums count shared ancestors exponentially often |
| Copy every tenth group | Not built. A loop's steps may all be one group |
| Keep all that a client needs at one moment | Chosen. That is a cut of any graph, exchanges included, and no task pays for it |
| Hold those results | Not built. A held result is made again if lost, which could repeat an effect. They linger instead |

Twice a second at most, one worker's results are sampled, and their lineage is walked back to what would survive its machine.
A checkpoint is due when that work, times the risk of a loss, reaches the cost of the copies. That is Young's rule, with
the work measured and not assumed: independent chains lose only one machine's share, so they are seldom worth it.
With no loss seen the risk is taken as 2%, which is also the most that this insurance can cost by its own estimate.

Hot, costly, held and checkpointed results now share one loop that copies them, and one rule against dropping them.
A held result is the limit of an infinite loss, but keeps its bound of 16 MiB, or every persisted collection would be doubled.

## Figures

`python -m benchmarks.churn`, in the simulator. Seconds. The last three columns differ in the calm that is assumed
before the first loss: a short one makes too much of a single event, and a long one too little of churn.

| Job and fault | No fault | Before | 15 s | 30 s, chosen | 60 s |
|---|---|---|---|---|---|
| Stencil; a machine of ten every 8 s | 22.3 | Did not end | 29.1 | 29.3 | 29.5 |
| The same beside 1.9 GiB of data | 22.3 | Did not end | 34.1 | 31.8 | 38.5 |
| Four shuffles; one every 15 s | 37.8 | 120.5 | 44.0 | 44.5 | 44.5 |
| The same, spilling | 38.8 | 147.3 | 50.3 | 50.3 | 65.0 |
| The night; one every 15 s | 30.7 | 35.2 | 35.2 | 35.2 | 35.2 |
| A kept shuffle; a quarter lost midway | 34.6 | | 42.8 | 39.8 | 39.8 |
| The same, after the exchange | 34.6 | | 41.9 | 40.5 | 40.5 |

With no fault, times changed by at most 0.5%.

On real processes: one run each on four cores of a busy machine, with one slot a node. Every answer was right. Times vary by a tenth there.

| Job and fault | No fault | With it | Ratio | Ratio without checkpoints |
|---|---|---|---|---|
| Stencil, 3 kills | 22 s of sleeping | 25 | 1.14 or less | Did not end |
| Four shuffles of 305 MiB, 2 kills | 41.3 | 44.2 | 1.07 | Not run at this size |
| `sessions`, 2 of 8 killed | 21.5 | 23.9 | 1.11 | 1.07 |
| `join`, 2 of 8 killed | 19.1 | 21.6 | 1.13 | 1.20 |
| `sessions`, 2 of 14 frozen and not replaced | 26.4 | 30.9 | 1.17 | 1.14 |

The last three flatter, as the other nodes get the lost ones' cores. On 32 quiet cores, with 8 nodes of 4 slots, `sessions` took 12.2 to 13.2 s,
and 1.20 to 1.30 times that with two killed midway. Without checkpoints it took 12.0 to 14.0 s, and 1.15 to 1.28 times.
So they gain nothing against a first loss in a job whose bytes cost about as much to copy as to make. A quarter of half the work is 1.125 times at best.

## Exchanges

While an exchange is open, only its lost blocks are made again. Once it had ended, one lost output needed every block.

| Option | Outcome |
|---|---|
| Have each source keep only the lost outputs' sections | Not built. Every source still runs, and a block with sections missing would need a generation of its own through restarts, or it gives a wrong answer |
| Keep the blocks that are on disk anyway, until the next exchange ends | Chosen. The simulator's last row went from 48.8 s to 41.9, and from 27% redone to 11%. It costs disk space, but no write |

Blocks that never left memory are still all made again, unless they are in a checkpoint or had second copies.
[Shuffles that outlive their machines](outliving-machines.md) has those, and a later change to the price of a checkpoint.

## The rules in detail

### When they are taken and released

One is taken when the work that a lost machine would cost, times the losses to be expected, reaches
the cost of the copies. Those follow from the last hour's, and are at least 0.02. So with no losses,
checkpoints take at most about 2% of a job's time. A small state beside a large collection gets
checkpoints of its own. `explain` gives the figures. A worker takes the copies only as fast as it
can make room, so they don't make it pause.

- None is taken on a single machine, for a user with a `--kept-quota`, or of `repeatable` results.
- They are released a second after the client's last job, on a `retry`, on a worker that is out of
  room, or when the cluster's memory and disks are half full (78% after two losses). A scheduler
  restart forgets them.
- A result that is still needed keeps its second copy after its checkpoint, until the cluster is
  half full.
- A finished shuffle's spilled blocks stay on disk until the client's next shuffle ends, so that a
  lost output is cheaper to recompute. All its blocks stay if they had
  [second copies](outliving-machines.md#second-copies). They are released as checkpoints are.

| Name | What it does |
|---|---|
| `safeguard` | Keeps a result on two machines, or in two [zones](../docs/guides/running-a-cluster.md#name-your-zones), if it is hot, costly, in a checkpoint, a [block at risk](outliving-machines.md#second-copies), or in a collection of up to 16 MiB that a user holds. The second copy is restored if lost, and is dropped only if its disk is full or failing |

`--policies default` runs all four. With any policy on, the scheduler also moves growing work away
from a worker that is 60% full. `--policies none` turns all that off, but retirement, `replicate`
and `rebalance` still work.
