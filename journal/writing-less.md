# Writing less when the disk is the limit

## The problem

With 100 MiB/s disks, `nightly --part-mib 8` wrote 253 MiB a node of the 300 that it keeps, and
with a lagging disk every byte written is time. By the ledger, about 183 must go: 300, less what is
left of 232 usable after the task process (43), the table (32), the model (16) and three scores.

Listing a simulated worker's memory at every change showed three causes.

- **Writes were queued without bound**, and a write can't be called back. When the second phase
  began, those owed to `spill_at` went ahead although tasks were about to free the memory.
- **The wrong parts went.** Eviction chose between the oldest and the newest result. In the second
  phase the newest is a score that is about to be used, so the oldest went: the very parts that the
  next tasks needed. They were written and read straight back.
- **Repeated passes rotated every part through the disk**, since the newest went whether or not it
  was already there.

## Options

Simulated: 8 nodes of 256 MiB on one disk that reads 2.5 times as fast as it writes, mean of 2
seeds. Seconds, and MiB written a node. Disk rates are for each node.

| Design | `nightly`, 8 MiB, 2.5 MiB/s | The same, 16 MiB/s | `nightly`, 1 MiB, 25 MiB/s | `scans`, 20 MiB/s |
|---|---|---|---|---|
| Before (`66512d3`) | 126.8, 225 | 24.5, 228 | 10.8, 195 | 41.0, 232 |
| Background writes yield to reads, and stop at a tenth of the cap under way | 124.7, 224 | 24.1, 221 | 9.9, 175 | 43.6, 253 |
| The same, at a thirty-second | 118.8, 211 | 22.8, 208 | 9.4, 164 | 45.3, 256 |
| At a sixty-fourth, and what is on disk already goes first (`d21b3ef`) | 121.3, 214 | 22.6, 208 | 8.7, 154 | 29.8, 144 |
| And the result that is needed last is the one written (`d249497`), chosen | 109.9, 192 | 22.2, 196 | 8.9, 152 | 29.8, 121 |

The last design also replaced the list of results to write ahead with a debt of bytes, which is
less code. On 200 real nodes with 100 MiB/s disks the job went from 185.0 to 164.1 s, and from 253
to 204 MiB written a node, one run each.

One thing is not explained. With the host very busy, `nightly` on 64 nodes wrote 14.3 GiB in one
run, where the old code wrote 12.7 in its own busiest. On a quiet host it is 11.3 against 12.3.

## What failed

- Raising `spill_at` to 98% wrote 11% less on real processes with a slowed disk, but the 8 MiB job
  took 48.0 s against 45.9, and a burst has no room left.
- Forecasting with all of the room, not 80%, helped a job that nearly fits (11.3 s against 12.9)
  and hurt `nightly` (24.8 against 22.4).
- Never writing for the sake of a prefetch changed nothing. Nor did sparing results that are needed
  sooner, even with 24 MiB parts, where one step's inputs, grant and result nearly fill a node. That
  case still churns: of 480 MiB kept, real workers wrote 780 and read 700 (884 and 556 before).
- A write made ahead stayed in memory even when a task was counting on it, so a task could wait
  for every pending write. A new scenario for stalling disks found that.
- Finishing a write counted as a use, which made neighbouring parts look stale.

Reading spilled parts back ahead of the queue, in order of use, was not built. In the runs above
that the disk limits, it is idle for under a tenth of the time, which is all that could be won.

## Pausing on a slow disk

A full worker used to pause after a task had waited 2 s. With 40 workers on a 100 MiB/s disk, one
8 MiB write takes 3.2 s, so a worker spent up to 26% of the run paused, handing back tasks that
nobody else could run sooner. Now it allows for twice what its writes usually take, up to 15 s, and
no worker paused in that run. That changed the state and not the wait: tasks still queue for the
disk for most of the job. The time gained above comes from writing less.

## What stops `--keep-mib 768`

We assumed that its 72 to 85 s were ours to win, since the same job took 53 s on another machine
of the same kind. A timeline showed writes at 1.7 GiB/s for the first 11 GiB, and then at 430 MiB/s.
Plain direct writes of 42.5 GiB from 64 processes had the same shape there, and took 42 and 51 s;
preallocating the files and using huge pages did not help. Those bytes must be on disk before the
model is fitted, and 24.7 s of paced tasks come after it. So no design can beat 67 to 76 s on that
disk, although its `dd` floor, which adds a quick read-back instead, is 53 to 64 s.

## The rules in detail

### Pauses

Most pauses last a few milliseconds. If one lasts 2 s longer than twice its usual write, or 15 s in
all, the worker hands its queued tasks back. It does so at once if its disk is full or failing. The
scheduler then logs a warning, unless the memory is simply in use by running tasks. If spilling can
free nothing, the first queued task still runs, since only its end can free memory.
