# Spilling before memory is full

## The problem

`nightly --part-mib 8` at 64 nodes and a 50 ms pace took 23 to 27 s, against a floor of 19.3. A
timeline of the counters, once a second, showed the disk idle for the first 5 s of a 14 s phase and
then the limit for the rest. Reading back had the same shape, because eviction had kept the oldest
parts and spilled the newest: no reads for the first half, and nothing but reads after it.

## Options

- **A threshold alone** (`fcbe26b`): spill past 88%.
- **A lower threshold.** Not built: it writes data that would have fitted, such as all of `storm`'s.
- **A forecast on each worker.** Rejected on paper: one of `storm`'s workers is sure to overflow by
  its own growth, although placement is about to move that growth elsewhere.
- **A forecast at the scheduler** (`d68984a`). If a group's results are all wanted by tasks that
  come after its last one, they must all exist at once. The share that does not fit in the
  cluster's room goes out with each task. The worker writes that share at once, evenly spread, and
  keeps the copies in memory until the space is needed.

Alternating runs on a quiet 32-core machine, seconds and MiB written:

| Job | Threshold alone | Forecast |
|---|---|---|
| `nightly`, 16 nodes | 6.2, 4.4, 4.7 (3,186 to 3,255) | 4.1, 4.0, 4.0 (3,084 to 3,094) |
| `nightly --part-mib 8`, 64 nodes, 50 ms | 26.7, 24.1, 24.7 (15,560 to 16,346) | 22.2, 21.8, 22.1 (15,040 to 15,193) |

The first pair of runs shared its host's CPUs, which flatters the gain. The second commit also
delays trimming the spill file, so the two are not separated.

## What failed

- The first forecast counted a quiet hot key's spare copies as immovable, so new data was spilled
  while that key kept its memory: 1,120 MiB written in a scenario that needs 96.
- It queued writes without bound, so on a slow disk workers paused. Scenario tests caught both.
- Idle workers punched their spill files at once. One timeline ended with two workers stuck for
  2.7 s, which we put down to that, since a punch locks the file that peers were reading.

## What it cost

- Repeated scans read back 1,048 MiB in one scenario, where they read 840 without it (plain LRU
  reads 2,080), until [eviction was changed](writing-less.md) to keep one set of parts on disk.
- After the two fixes above, on another machine, the 8 MiB job took 23.0 and 24.2 s, and we
  suspected them. It was that machine's disk: on a third, the same code took 22.0, 22.5 and 24.0 s.
- With 100 MiB/s disks it gained nothing (185.0 s, against 184.8 with policies off), since the disk
  is busy throughout either way.

## Too much, on large workers

With 280 GiB kept on 14 workers of 16 GiB, `nightly` wrote 179 GiB where about 90 must go. There
were two causes. A result that had been written ahead counted as both in memory and spilled, so the
forecast grew as it was obeyed. And a fifth of all room was left for the next phase's tasks, which
suits a worker of 256 MiB; now it is two results and 32 MiB a slot, up to that fifth.

Simulated, MiB written a worker. No job's time moved by more than 0.6 s.

| Cap, kept, part | Before | Counted once | And room by slots | Read back |
|---|---|---|---|---|
| 16 GiB, 20 GiB, 16 MiB | 10,832 | 9,040 | 6,736 | 6,576 |
| 16 GiB, 24 GiB, 16 MiB | 14,928 | 13,104 | 10,832 | 10,672 |
| 2 GiB, 3 GiB, 8 MiB | 1,888 | 1,696 | 1,560 | 1,488 |
| 256 MiB, 300 MiB, 1 MiB | 187 | 167 | 167 | 159 |

Two real workers of 4 GiB that kept 5 each wrote 4,032 MiB in all, against 5,345. Two of 8 GiB that
kept 10 wrote 3,840 each, where about 3,490 did not fit.

## A wrong guess

We expected nothing from it, since parts are written ahead at the same rate as they would be
written later. That missed two things: only a share is written, so the rate is lower, and the
spilled parts end up interleaved with the kept ones, so reading is evenly spread too.
