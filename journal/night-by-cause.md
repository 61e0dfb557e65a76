# Why the night's slots were idle

[An earlier look](night-by-phase.md) left a fifth to a third of the cores idle, for no known reason. So
after each of its steps, a worker noted why any slot was free, what had woken it, and its ledger. We
also read each task process's time in the kernel's run queue. Figures are single runs, on virtual
machines of 32 cores whose hosts took up to a tenth of the time, unless they say otherwise.

## The causes

4 nodes of 8 slots, in slot-seconds. The first run already had huge pages.

| Cause | 12.3 s | 10.0 s | What was behind it |
|---|---|---|---|
| Waiting for a copy | 22 | 25 | Mostly the tail. A busy peer sent one spilled MiB in 130 ms, as each piece queued behind its own reads |
| No task | 13 | 11 | The client compiles the graph; and the barrier |
| Input on disk | 11 | 5 | Eviction had left the parts on disk bunched, not evenly spread |
| Paused | 4 | 2 | Three writers managed 300 MiB/s, of a disk that takes 3,000 |
| Ready, but on no core | 24 | 28 | The kernel queues a process that wakes, even while other cores idle |
| Times that a slot found no offer | 5,300 | 2,800 | A task's round trip is about 70 ms once it is batched, and a window had 60 |

The yardstick's `sleep(0)` after each step really sleeps, for the timer's slack. At the 107 µs that we
measured on four cores, that is 21 slot-seconds more. `PR_SET_TIMERSLACK` would end it, but would serve
only that benchmark, and three runs with it gained no more than the spread. It is not set.

## Huge pages for modest results

One MiB, in µs, on a busy machine. The disk had eight requests at once.

| | Ordinary pages | Huge, then cut up | Huge |
|---|---|---|---|
| `pwrite` into the arena | 259 | 93 | 56 |
| First read through a map | 195 | 110 | 74 |
| Write to disk; its CPU | 585; 109 | 333; 62 | 383; 82 |
| Read from disk; its CPU | 636; 141 | 330; 78 | 348; 77 |
| Punch | 483 | 255 | 5 |

Scattered, a result is 257 segments, and this virtual disk takes 254 in a request. So threads now make
huge pages ahead of results, and the ledger counts them as warm.

Part of a huge page can't be freed while the disk uses another part. We thought of having the ledger
count whole huge pages, but then evicting one result frees nothing; and of waiting for the disk, which may
hang. Instead each punch is checked. What stays is counted as overhead and punched again, and the disk
takes no new range until it is counted. So slack of two huge pages a thread covers it. That would be 12 MiB
of a cap of 256, so small workers cut their huge pages up at once, which keeps most of the gain.

**This does nothing for a new machine**, whose host takes 2.5 to 4 ms to supply a MiB of either kind. The
first run spent 70 core-seconds in the workers' kernel, and the second 10. Only touching memory before any
job wants it would hide that. We did not, as every idle worker would pay.

## The other changes

| Change | Measure | Before | After |
|---|---|---|---|
| A result whose user is to come is not evicted for its age. One read-back had turned eviction into LRU | MiB written by one node that keeps 2,400 under 2,048; 4 slots, then 3 | 1,533 | 912 |
| That, and a rising forecast is caught up with | GiB written by 64 nodes | 14.1 to 15.2 | 11.7 to 12.7 |
| The disk's news waits for the next batch | Wakes for it, on a node of one slot | 399 | 25 |
| Windows of 250 ms for quick tasks, with longer offers and batches | Loops' CPU on 8 nodes, s | 8.8 | 6.5 |
| Pinning, freeing and following the board are C | The loop's µs a task, on 3 slots | 165 | 117 |
| The spill file is grown ahead, as a write that needs blocks has the file to itself | µs a MiB, with four writers | 650 to 740 | 520 to 630 |
| Plain arrays of a known shape skip `deserialize` | Not measured alone | | |
| Neighbours go to disk in one call, and peers have their own readers | Not measured alone | | |

Eight seeds of the simulator gave the same trace, to the byte, before and after the move to C.

**Long windows cost others.** Behind one, another client's job of 21 tasks took 221 ms, against 90 in 0.4.
So they are used only once no other client has begun a job for a minute. That job then took 71 ms, though the
first may still wait. We did not time the night on 32 cores without them, and all runs below had them.

## Against 0.4

In turns on one quiet machine, with every answer right and no node over its cap. There was time for
only these runs. They include all other changes since 0.4, and no goal was met.

| Seconds | 0.4 | Now | Gain | Goal |
|---|---|---|---|---|
| 4 nodes of 8 slots | 17.4, 17.1 | 10.9, 10.1; and 12.8 as the machine's first | 1.6x | 2.2x |
| 64 nodes | 19.2 | 19.6, 14.3 | Not shown | 1.6x |
| `blocks` | 11.4 | 4.5, 4.4 | 2.6x | 3.5x |

- **4 nodes:** idle core-seconds fell from 222 to 66 or 77, and workers' from 60 to 28. Task processes take 220
  to 230, of which numpy has about 120 and the interpreter 45, with no peak. Their user time has hardly
  fallen. Longer batches may leave inputs colder; we did not test that. A tail of half a second is left.
- **64 nodes:** in two of the four runs that we followed, writing fell to 0.5 GiB/s for 6 s or more, and
  nearly all workers paused. We take that to be the host. The two slow runs above have the same long disk queue.
  The run of 14.3 s lacks cores: 298 core-seconds in task processes, and 78 in workers, where 0.4 has 121.
- **`blocks`** waits over 1 s for its graph, and a quarter of its task processes' samples are in imports.

## Wrong guesses

- **That thieves made the tail.** We had them queue for their victim's loop in the estimate. The tail stayed, so that was taken out.
  A trace of each worker's fetches showed that the peer was starving them.
- **That longer offers were free.** Tasks that waited for the model had all their parts read in, 2 GiB
  in all, which pushed others out and paused the workers. Those inputs are now limited to 8 MiB a slot.
- **That C would help 64 nodes.** Their workers pay about 1 ms for each cold step, whatever is in it.
- **That the inode alone held the writers back.** With the file grown ahead each write still took 10 ms,
  under 2 of them in the disk. We take the rest to be waits for a core and the GIL.

Mapping inputs of 1 MiB, not copying them, took the task processes' user time from 168 to 158 s in one pair of
runs that differed in another setting too. It was not kept: a task that holds on to a mapped input costs its process.

## All changes together

At c2572f04, on 32 cores, in turn with 0.4. Every answer was right, and no node passed its cap. The first
run of all, 0.4's 29.3 s, paid for the machine's new pages.

| Seconds | 0.4 | Now | Gain in the median | Goal |
|---|---|---|---|---|
| 4 nodes of 8 slots | 29.3, 16.4, 16.6 | 11.5, 10.2, 10.6 | 1.6x | 2.2x |
| 64 nodes | 19.4, 16.7, 15.5 | 13.3, 13.0, 14.1 | 1.3x | 1.6x |
| `blocks` | 12.1, 10.4, 10.5 | 3.6, 3.7, 5.5 | 2.8x | 3.5x |
| `join` | 21.1, 25.3, 23.1 | 17.1, 16.6, 17.9 | 1.4x | 1.5x |

`join` wrote 13.1 to 14.3 GiB, for a goal of 10. The slow run of `blocks` copied twice as much as the others, and
we don't know why.
