# What limits a fleet once a task is cheap

**The question.** On one machine the nodes' cores and its one disk hide the scheduler. With
[the board](board.md) and the native table, what limits 3.5 million tasks on 14 machines, and 1,000
paced nodes? And do [threads](data-threads.md) speed up a broadcast over real, encrypted links?

## Figures

One run each at 9f5b6afd, on 14 virtual machines of 8 cores, with a fifteenth for the scheduler and the client.
Every answer matched one machine's, and no node passed its cap. The host took up to a third of some
machines' time. The figures of 0.4 are from other machines of the same kind, on another day.

| Seconds | 0.4 | Now | Goal |
|---|---|---|---|
| 3.5 million tasks on 14 workers of 8 slots and 16 GiB, which keep 24 each | 137 | 153.6, then 114.0 | 28 |
| The same, with pages made before they are written (01c53927) | | 65.4 | |
| The night on about 1,000 nodes, with tasks of 50 ms | 214 | 179.3 | 168 |
| The night as an array of small blocks, on 28 workers | 63 | 26.1 | 10 |
| 1 GiB sent to 28 workers | 21 | 15.0 | 10 |

## What limits them

We had expected the scheduler to. But it mostly used half a core.

- **Making the arena's pages.** While memory filled, for 54 s, every machine was 14% in tasks, 40% in the
  kernel and 43% idle. Three tenths of all cycles spun on the arena's inode, which `pwrite` holds while the
  host supplies pages. Eight processes filled one file at 0.35 to 1.0 GiB/s with `pwrite`, 1.6 after
  `fallocate`, and 3.4 after populating their maps. A file each gave 4.6. Populating took that phase to
  about 20 s, of which half is still the kernel's. Huge pages for shared memory were set to `never`.
- **Taking the graph in** fills the scheduler's core for the first 15 s or so. That will be the next limit
  of the first phase.
- **Later phases** leave a third of the cores idle, while the scheduler uses 0.4 to 0.9 of one. We have not
  found why. [On one machine](night-by-phase.md), larger windows and more read-ahead did not help.
- **Uneven machines.** The fastest wrote four times as much as the slowest, and so has more to read back.
  In the run of 153.6 s it filled its disk, and 49 s later was given up as silent for 4 s, so its results
  were made again. [Two possible causes](bugs/full-disk-silences-a-worker.md) have since been fixed.
- **1,000 paced nodes** take 0.4 to 0.5 of the deciding core, where version 0.4 took 0.9. The floor is 154 s.

## Further questions for real machines

- One relay encrypts 400 MiB a second on loopback, and a broadcast is already relayed as it arrives. Where do
  its other 7 s go on real links: in changes of parent, in one TCP stream, or in new pages? Six machines can tell.
- What do a new machine's pages and disk allow a night that keeps 24 GiB under a cap of 16?
- Do huge pages made ahead, a native worker loop, link processes for few workers and several streams for one copy,
  which one machine can't show, bring the rows above to their goals on 14 machines?
- `blocks` filled the deciding core for 25 s there, and for 9 with stand-ins. What else does it do? And does
  levelling remove the tail that one slow machine left?

### Answers

Each column is another set of machines, and each figure one run. On 14 machines every answer matched one
machine's; on six the answers were not checked. No node passed its cap.

| Seconds | 6 machines, 54ffa546 | 14, 0db9f836 | 14, 8672e1f4 | Goal for 14 |
|---|---|---|---|---|
| The most that a host took of a machine's time | | 18% | 4% | |
| The night, with 250,000 tasks a machine | 57.7 | 69.3 | 45.5 | 28 |
| 1 GiB sent to two workers a machine | 11.4, 9.9 | 23.2, 23.5 | 10.0, 8.5 | 10 |
| The night as an array of small blocks | | 38.0 | 26.4 | 10 |

The last column has [levelling](levelling.md), and no longer waits for a table's slowest receivers. Its hosts were
also quieter, so these runs don't show how much either gained.

- **The hardware.** Eight processes get new pages from the host at 3.0 to 3.3 GiB/s, or 3.3 to 4.5 as huge pages, and
  that takes all of their cores. So filling 15 GiB costs 5 s of the whole machine, which the floor of 9 s left out.
  The disk gives 2 to 4 GiB/s each way. One TCP stream gave 76 to 334 MiB/s, and four streams little more.
- **The night** now spends about 4 s before its first task, 12 filling memory, 7 making and spilling, and 20 reading
  back. Of the 45 s, about 21 are user time on every core.
- **A broadcast** goes at one stream's speed. Several streams only doubled the relays' CPU, and were removed.
- **Small blocks** are 800,000 scheduled tasks. The client works for 6 to 9 s before the first, and then the
  deciding core is full. With a machine for each worker, at cde805a5, it took 20.5 s. The deciding thread's 11 s
  had no peak: reports, intake, placement and sending each took 1 to 3. Only fewer tasks would gain much.

## 2,000 real workers

**The question.** Stand-ins neither spill nor copy real bytes. Does the scheduler hold 2,000 real workers
through the paced night, near its floor of 154 s? That takes 28 machines.

**The answer.** One run at cde805a5, with no standby: 2,016 workers of 256 MiB ran 6.2 million tasks in 186.8 s. The
goal was 175, and version 0.3 took 188. The answer matched one machine's, the highest peak was 244 MiB, and no worker
was given up. The scheduler's main process used 0.5 to 0.7 of a core, or 1.2 while it took the graph in, and
ended at 870 MiB. Of the 33 s above the floor, about 10 pass before the slots are full, and 5 between the phases.

## Silent machines

**The question.** On one machine a lost node's connections close. When two of 14 machines fall silent during
`sessions`, and are not replaced, do [checkpoints](checkpoints.md) keep it within 1.4 times its clean time?
And what do [fewer tasks](many-small-blocks.md) gain for small blocks, whose halos now cross real links whole?

**The clean run was slower than 0.4's.** All of these ran on the same 14 machines, with 28 workers of 4 slots and
2 GiB that keep 3 each. Every answer was right, and no node passed its cap. Hosts took up to a quarter of three
machines' time. The last two runs of the first, second and fifth rows were made in turn, and the last row's after them.

| `sessions` | Seconds |
|---|---|
| 0.4 | 33.5, 32.7, 29.9 |
| fd9ac1b6 | 53.4, 42.5, 35.0, 46.0, 37.9 |
| Encrypting on the event loop below 32 MiB, not 192 KiB | 38.4 |
| No limit on the outputs that are gathered at once | 36.4 |
| Both | 31.5, 31.8, 30.3 |
| Both, but with that limit kept on one machine | 29.5, 28.8 |

Both designs had been chosen on one machine, where links are neither encrypted nor slow. Each change's gain by itself
is within the spread. So `sessions` is twice as fast as in 0.4 on one machine, where the disk limits it, and about level
on these, where each machine moves about 5 GiB over a link of 100 to 250 MiB/s. We then
[packed sections](packed-sections.md), and found that links were not the limit. `join` and `anomalies` were not run here.

**With one machine cut off** after about 17 s, it took 33.5 s, or 1.15 times as long, and the fullest node had 1,962 MiB.
The second cut came as the job ended, so the cost of two is still not known.

**Small blocks** took 17.2 s at fd9ac1b6, and the broadcast 8.1 s with the last row's code.
