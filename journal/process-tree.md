# One tree of processes, and one way to start again

One record stood for a slot's process, a spare, a keeper, the base, the template, the next template
and a holder, and outlived each of them. Nine modules imported each other. A task could be started
again from eleven places, with three counters. Small scripts showed what that cost. Each was run
once on each side, on a loaded machine; the figures before are those that the faults were reported with.

| The program | Before | After | What changed it |
|---|---|---|---|
| Two tasks grow to 70% of the cap, beside `sleep(60)` | 60 s | 7 s | The waiting rule |
| Two tasks need memory while one holds a file lock | For ever | 11 s | The same |
| Eight such tasks beside one that has seceded | 7 fail | None | The same |
| A task on a hot value that can't fit | Starts for ever | Fails in 2 s | Limits; what was left behind is measured as the task starts |
| A task returns a connection while another client calls `run` | Runs for ever | Runs once | Its process outlives set-up |
| Another user calls `run` every 2 s | 6 s become 29 | 6.2 s and 6.2 s | Older holders serve other users |
| A long task starts while a hot value is in use | Keeps it for 70 s | Keeps nothing | It runs in a fork of the template |
| A new 4.5 MiB model in each of 70 rounds | 78 processes, 3.2 GiB | 11, 152 MiB | A holder goes with its own values |
| 150 polars tasks on 1 GiB | Charged 980 MiB, holding 85 | 64 and 61 | A library is tried once, and a probe is no import |

## When to stop waiting

| Option | For | Against |
|---|---|---|
| Only when every task waits, as before | Never a needless restart | Any long task or lock stops the worker |
| Look at CPU time or `/proc/locks` | Tells a lock from work | Polling locks use CPU, and a long sleep is no deadlock but stalls others as much. Not built |
| A bounded wait | Needs to know nothing of the other tasks | Starts a task again that might have gone on a little later |

The third was built. The wait is as long as the victim had run, so at most half is wasted, within 6
and 15 s. It is skipped if the end of the tasks that may end soon would not be enough.

- The first clock was the line's, and began again whenever another task was first for a moment, as
  happens when all are told to trim their heaps. One wait lasted 25 s. Now each task has its own.
- Ousting the youngest picked small tasks, which freed nothing. It now passes over them.
- An ousted task started again at once in the room that it had left, because only what the first in
  line held was counted. Four tasks on one SQLite lock took 19 s in two runs of three.
  They now take 10 or 11 s in four runs of six, and 20 s in the others, which were not traced.
- An ousted task is expected to need twice what it asked for, which can pass the cap. It then waited
  for an idle worker, and so for the long task after all. It is now tried after 2 s.

## Who sees a `client.run`

| Option | Against |
|---|---|
| Everyone, as before | Every value is loaded again |
| Skip calls that only read | Nothing shows that exactly: reading free memory imports a module and fills a cache |
| Repeat it in each holder | Its side effects happen again |
| Other users keep only processes with their large values, for tasks on those values | Those tasks miss the call, and a model in an `lru_cache` is still lost |
| They also keep a process in which their tasks have left 4 MiB, until it is idle for 10 s | Whether a user at work sees another's call depends on what was cached. A smaller cache is still lost |
| They keep any process that has run their tasks, until it is idle for 10 s | A user at work never sees another's call |

The last was built. Plugins still reach those tasks, since a process sets up any that it lacks.

## Rules that were switched off

To find any that the tree, the one restart or the guard had made idle, 25 of the worker's rules were
switched off. Ten, each by itself, failed a test of the state machine. Five more, together, failed nine
tests with real processes. Three have gains in other entries, or only save requests.

| Of the other seven | Without it |
|---|---|
| Planning for what a value will take in each process | Tasks on a value that can't be shared took 54 s against 19. It now has a test |
| Clearing a process for a task that can't start again; ending a thread that outlived its task; keeping a slot for a task whose inputs were pushed out | No test fails, but each prevents a false failure or a stall |
| Making way for tasks that are not first; measuring long tasks' wear; not importing twice for a first holder | No test fails. They are a few lines each, and were not timed |

None was deleted.

## Libraries go through the base

A fork of the template used to import them, so the next set-up lost them, and a missing one was
tried again by every task. Now the base imports them. The price is one more small process, and that
a base which can't get the memory is replaced, and loses any thread that `run` had started in it.

## Why two tests failed on a busy machine

On one core beside four busy loops, the old code loaded a value twice in two of seven tests. A log
showed why: a new value was loading in a fork of a released holder, which was retired after 2 s, so
the loader could not become a holder and was replaced. A holder is now kept for what is loading on
it. The test that never saw values freed failed whenever an earlier one had: the traceback kept its
future, and the old rule freed a holder only when the values that it had inherited were released
too. The new code passed beside four busy loops and beside seven.
