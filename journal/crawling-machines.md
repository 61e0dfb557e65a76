# Tasks on a machine that crawls

## The problem

Speeds were learnt from finished tasks, and only queued ones were recalled. A machine that stood still for 2 s of every 2.1 kept a task of 10 s for minutes.

## Options

| Option | Why not |
|---|---|
| Start a second run elsewhere, and take the first to finish | Two first runs at once. The second could see the first's half-written file and return, or repeat an effect that is not seen |
| Restart a task that is overdue beside its siblings | It may just be long, and would then take twice as long. And with siblings of 10 s, the restart would end after 20 |
| Go by the worker's silence | A slow link is silent too. Short stops and a busy neighbour are not |
| **The worker measures what its machine takes** | Chosen |

## The design

Once a second a worker notes how late its timer has been, less its own CPU time, and how long each long task's threads have waited for a core,
from `schedstat`. A task that gets a quarter of a core is not starved, so its own threads can't count against the machine. The timer of 50 ms runs only
while there is a long task or a tick was late. A healthy worker sends nothing.

With three quarters of the time lost, it reports. The scheduler names another worker for each task. From the second report in a row it calls the
worker slow and charges its machine. If most machines report, nothing moves.

The worker gives a task back once the spell has cost it 3 s, and as much as it had done before. Whenever the machine recovers, the task then ends at
most about twice as late as it could have. It decides on a tick, just after it has looked for effects, by the rule of a restart for memory.

## Figures

Real processes, with loopback addresses as machines:

| Fault | Clean | With it |
|---|---|---|
| Stands still for 2 s of every 2.1, as six tasks begin | 10 s, and 14 with the machine lost | 14 s; before, unfinished after 54 |
| Stands still for 0.45 s of every 0.5, from 1 s into a task | 8.3 s | 13.8 s |
| Twelve busy processes on its core, likewise | 8.3 s | 14.6 s |

So a crawl costs about 5 s and the work that was done, as a loss does.

## What is left

- A task that has had an effect, has sent a command on a plain socket, has a client, is `once` or is tied there stays, however slowly it goes.
- An effect between the look and the kill [fails the task](bugs/effect-as-a-leaving-task-is-killed.md), as in a restart for memory.
- A machine that is under four times slower keeps its running tasks. So does one whose host steals its cores in slices too short to delay a timer.
