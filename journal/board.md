# A board of tasks

## The problem

An empty task cost a worker 126 µs of CPU and its process 174. Each went to its process over a
socket, and its result came back the same way. In between, the process slept and the worker made
every decision afresh: admission, grants, spilling, pausing. So a worker of 8 slots could not keep
them busy on the night, whose tasks take about a millisecond.

Figures are from `python -m benchmarks.worker_cost` and the yardstick's night, on four cores of a
busy machine. They are single runs, and vary by a third.

## The design

Tasks lie on cards in shared memory. A process that ends one writes its outcome there, and takes the
next with one compare-and-swap. It makes no system call, and the worker reads outcomes in batches.
`core/worker/board.py` has the rules.

The hard part is that the worker's view is late. It might kill a process for a task that has ended,
and so cut short its successor. These are the choices that keep that simple.

| Question | Chosen | Considered, and not built |
|---|---|---|
| How does an idle process get work? | It is dealt a card, and woken over its socket | Sleeping on the board, as the prototype did. Then no process is surely idle, and every fork, shrink and replacement would race |
| How is a running one held still? | `clear` withdraws all offers, collects, and retires every suit | A flag for each process, which it may have read just before. A lock, which a stopped process may hold |
| How does the machine withdraw a card? | It calls the board, which the simulator fakes | An effect and an event. A `Recall` would then be open while a later `Lease` was handled |
| How do prints and plugins' marks stay before their task's `Done`? | A process with an unheard message takes no offer | Numbering messages and holding outcomes back, after which `collect` would not be complete |
| What about an order or outcome of over 16 KiB? | The rest goes with the message that wakes the other side. Such a task is never offered | Cards of any size, whose pages would have to be granted and punched |

A card that is taken counts as begun, as a task that had been sent did. One that is withdrawn has
certainly not begun. `tests/runtime/test_board.py` checks that with racing processes, which it kills.

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| The board | Empty task: worker + process, µs | 126 + 174 | 23 + 69 |
| | `da.ones(3_000_000, chunks=100).sum()` | 201 + 404 | 37 + 218 |
| | Uneven tasks of 1 to 20 ms: worker, and slots' share of time in the function | 329; 68% | 162; 85% |
| Routine events wait for the next batch, of 5 ms; offers reach 25 ms and an eighth of memory | Night on 3 slots: steps a task | 0.75 | 0.48 |
| A batch is a third of the queue's work, up to 20 ms | Night on 1 slot: steps, and frames sent, a task | 1.84; 0.68 | 1.18; 0.40 |
| Profile samples need not be heard first | Night on 3 slots: tasks that are dealt | 3.6% | 0.7% |

On that night a slot now has a task for 99% of the time in which its worker has any.

## On 32 cores

Three alternating runs each. d937a25 also has the changes to the scheduler, the task process and the
store, so these gains are not the board's alone. Other machines took cores from the first pair.

| | 4f363ff | d937a25 | Goal |
|---|---|---|---|
| Empty task on 8 slots: worker + process, µs | 207 + 336, 176 + 247, 178 + 247 | 30 + 79, 29 + 82, 22 + 62 | 80 in all |
| One task, submit to result, ms | 4.3, 2.8, 2.4 | 2.5, 2.4, 2.3 | 1.2 |
| Night on 4 nodes of 8 slots, s | 38.8, 18.7, 17.9 | 15.0, 12.8, 11.2 | 2.2x; it is 1.5x |
| Night on 64 nodes of 1 slot, s | 28.6, 26.0, 24.1 | 24.6, 24.1, 22.3 | 1.6x; it is 1.1x |

No node passed its cap: the peaks were 246 of 256 MiB, and 3,827 of 4,096. No goal was met. One more
run of each, with counters in the workers, shows what is left. These are one node's figures.

| | 64 nodes | 4 of 8 slots |
|---|---|---|
| The run, s | 25.6 | 13.5 |
| Task processes' CPU, times nodes over cores, s. The functions alone take 5.6 | 13.0 | 8.2 |
| Likewise the worker's, with its threads and its start | 5.7 | 1.4 |
| Slot time that waits for the disk or for copies | 17% | 6% |
| Tasks taken from the board | 93% | 94% |

With two nodes a core, the cores are the limit, and a node wakes about twice for each task. With 8
slots the worker's loop is under 60% busy. But its processes were on a core, or waiting for one, for
only 71% of the time in which it took them to be running.

Sampling `/proc/PID/wchan` of all 32 found a lock. In the first run on a new machine, which took 30 s,
21 slept in `shmem_file_write_iter` for the whole first phase: `pwrite` holds the arena's inode while it
makes pages. We tried making missing pages through the process's map first. Four processes that fill
one file then took 320 to 460 µs a MiB, against 690 to 810. But a night on 4 slots took 5.9 to 7.5 s
against 5.7 to 7.8, in eight pairs, so it was not kept [until later](night-by-phase.md).
In the second half of a run, when results are read back, 7 or more of the 32 were idle.

## Wrong guesses

- **That a step costs what its Python does.** A task of the night cost the worker 700 µs on nodes of
  one slot, for code that takes a tenth of that in a loop. `perf` put three quarters in the
  interpreter. Tasks stream megabytes through the caches, so we take each wake to be cold. Fewer wakes
  were the cure, and no Python was moved to C.
- **That processes rested because the board had run dry.** Waking a dealt process only after the
  offers were up changed nothing that could be measured. The cause was the profiler's sample, which
  ends about one task in 25 and was an unheard message.
- **That clearing the board at every tick was free.** A worker that spills ticks ten times a second,
  and a tenth of the night's tasks were offered twice. It is now cleared once a second.
- **That a standing grant was all that a task needs.** A task that can't start again was checked
  against what earlier ones had left in its process, and an offer is made before that is known. A
  process now rests once it has gained 4 to 16 MiB. One that is known to leak gets the least: with
  16, tasks that leaked 8 MiB each made a cluster spill up to 0.16 GiB where it had spilled none.

## What it costs

- While a worker has over two tasks a slot on offer, and they are ending quickly, an outcome may lie
  for up to 20 ms, where a report used to wait 3. Urgent and nested tasks ring at once.
- A task of higher priority that is not urgent may be passed for as long.
- Offers pin and reserve up to an eighth of usable memory, and usually half of that at most. They are
  withdrawn before anything waits for memory, and in a pause.
- A task that prints, raises or has a large payload takes the round trip.
- A lone task gains nothing. It costs the worker 400 to 600 µs in three cold wakes.

## Slack

A node of 2,048 MiB and four slots once reached 2,043. Its slack was 32 MiB, which is just what four
threads can fill between two of the gate's ticks. That is a guess at the cause: two runs of the same
workload without faults peaked at 1,947 and 1,970. Each further slot that has a core now adds 8 MiB,
up to another 64th of the cap.
