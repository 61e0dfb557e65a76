# What stands between a task and the cap

**The problem.** After [one false refusal](bugs/thread-stacks-are-charged-as-a-block.md) we looked for others. We found
the largest block that a task could fill on a new worker of 256 MiB, and tried one 6 MiB smaller again and again
while another client ran tiny tasks, exchanges, copies, large exceptions and prints. Three things got in its way.

## Idle processes

With one slot the block was 210 MiB, and with three 170. A worker kept a Python for each slot, up to eight, and counted
18 MiB for one that was starting and 14 once it was up, so the limit even moved with timing. They are now the last
thing that is ended for a task, and come back when the worker has no tasks and has the room.

The first version also ended the last of them, for a plugin's set-up. That one was at once started again, for ever.

## What the worker once had

Many results leave the worker's own process larger for good. After 200,000 had been summed and freed on a worker of
1 GiB, its live objects took 13.6 MB, against 13.1 when new. But they were spread over 105 of Python's arenas of 1 MiB,
and an empty dict kept 10 MiB.

| Option | Overhead afterwards, in MiB (39 when new) | Cost |
|---|---|---|
| As it was | 98 and 110 | |
| Drop the latest reports, which we took to be what held the arenas | 4 less | |
| `PYTHONMALLOC=malloc`, so that any free page can be given back | 61 | 7 to 10% of the worker's time for each empty task |
| Python's arenas up to 1/64 of the cap and malloc beyond, and dicts that shrink | 67 and 74 | That, but only on a worker with so many results |

We chose the last, since a worker whose results are large never reaches the bound. Pages that a live object shares
still stay, so a worker that has had very many results has up to about 4% less of its cap for a task.

Python takes its stacks of frames from the same allocator. The first version refused those too, so that a worker
past the bound could start no thread, and hung.

## What it has just freed

The worker gives free heap back at most once a second, and a task that came in between was judged by the figure of
that moment. No task that could fit the cap is now refused within 2 s of a jump in the worker's own size.

## The rules in detail

### A task's memory

A running task may be waiting for the one that lacks room. So that one starts anyway after 100 s, or ten
times as long as any large one ran if that is longer. Beside a similar task that holds over half of the
expected memory, it waits twenty times as long.

| If the task | Then |
|---|---|
| Allocates memory and leaves it untouched | That is charged while there is room, and only watched once there is none. With huge pages, a block may take up to 2 MiB anyway |
| Starts filling a block of 256 MiB or more | Idle cores prepare its pages, so all of it may become resident |
| Writes into an input | Only its own view changes, and it is charged for the pages that it writes to. A NumPy broadcast, such as a block of `da.zeros`, is read-only, as on one machine |
| Keeps a reference to a mapped input | Its process is replaced afterwards, and similar tasks get copies |
| Leaves a forked child that has a mapped input | The child is killed, and you are warned |
| Leaves a timer or a handler of SIGINT or SIGTERM, or replaces `sys.stdout` | That is undone when the task ends |
| Returns a result that does not fit in memory twice | The result goes straight to disk, unless a short wait makes room |
| Grows in bursts that no allocation announces, as when many threads fill memory at once | It needs a margin of twice the last burst, up to an eighth of the cap |
| Can't fit on any worker | Its memory is [paged to disk](../docs/reference/memory.md#a-task-that-does-not-fit), and it goes on |

Inputs of 4 MiB or more, and hot ones of 256 KiB or more, are mapped copy-on-write, so that slots
share one copy.
