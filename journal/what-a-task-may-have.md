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
