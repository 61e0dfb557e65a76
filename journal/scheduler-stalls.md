# Short turns and large frames

## The problem

With 2,000 stand-in workers and 3 million tasks, the scheduler stalled for 481 ms, or 1,095 ms when
nothing fused, against a limit of 250. Unfused, it ran 14,111 tasks a second against 25,000.

All figures below are from six cores of a busy machine. The same run varied by up to 40%, so only
runs made side by side can be compared.

## The stalls

We timed each part of the loop between ticks.

| Cause | Stall, ms | Remedy |
|---|---|---|
| A hot result's list of dependents was the last to refer to a million forgotten tasks, and freed them at once | 400 to 930 | Such lists are compacted and emptied in slices |
| The table of tasks was resized, at 2.8 million | 140, and growing | A dict for every 8,192 keys |
| A turn read every report that had arrived | 280 | Reports wait in their channels, and are read for 8 ms a turn |
| Frees cancel allocations in the collector's count, so young objects piled up | 47 | The young are collected every tick |

The journal's thread, which we suspected, caused none. `benchmarks/scheduler_stalls.py` tries other
shapes with no sockets. The longest event with a million tasks, in ms, one run each:

| Shape | Before | After |
|---|---|---|
| A fan-out is run, and its client leaves | 506 | 26 |
| The same is released, 100,000 keys a message | 180 | 96 |
| Its root is cancelled | 709 | 13 |
| An operator cancels it | 1,456 | 17 |
| A chain is released, and its end is lost | 180 | 172 |
| 1,000 tasks each take the same 1,000 | 322 | 20 |
| One task takes them all | 500 | **617** |
| One `gather` takes them all | 736 | **894** |

The last two are not divided. A `gather` must see all its results at one moment, or it could mix
generations, and a task's inputs pass through placement together.

## Who waits when the scheduler is the bottleneck

Short turns alone only hid the wait. With a whole graph ready, 8,000 tasks were out, and a report
waited 300 to 980 ms while the ticks were on time. So a report's wait now counts as a stall.

| A million unfused tasks, all submitted before the workers join | Tasks a second | A report's usual longest wait, ms |
|---|---|---|
| Top up every worker; windows shrink once 8,000 tasks are out | 21,966 | 320 to 710 |
| Workers queue for whole windows (`turns.py`) | 29,220 | 35 to 100 |

The first was a few lines in placement, and was not committed. With the second, workers wait about
a second for their turn, which is time that they would have spent idle anyway. Stealing stops
meanwhile: it took that wait for the victim's, and tripled the bytes copied.

## The cost of a task

The kernel has under a fifth of the time, so helper processes for sockets were not built. The
interpreter ran 2,260 bytecodes a task, and many of its hottest instructions were cache misses.

| Change | Effect |
|---|---|
| List a new task under its input at once; look up and encode a batch while it is in the cache | 24.0 to 20.3 µs, with no sockets |
| `object`'s setter for tasks, which the interpreter can specialise | 33 to 10 ns a store |
| Windows of 16, not 4, at 2,000 workers | 46.2 to 31.7 µs, with sockets |

With all of them, full unfused runs gave 20,700 to 25,400 tasks a second, and one was stopped after
170 s. An earlier version gave 28,700 in a quieter minute. Before, it was 15,200. On an idle
machine the final code gave 23,502, with one stall of 253 ms. The profile is flat, so what is left is
the interpreter's own speed.

## What failed

- **Turns short enough to stay in the cache.** 16 reports a turn cost 55.1 µs a task, and 2,000 cost
  54.4. Reading for 2 ms or for 8 made no clear difference either.
- **Huge pages for the heap:** 55.0 µs against 55.5. **No garbage collection:** 54.3 against 54.5.
- **Reading 256 reports a turn** (5bcd8df). While a graph was being forgotten, that barely kept up
  with heartbeats, which waited up to 388 ms.
