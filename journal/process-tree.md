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

None of those was deleted.

## The size of the worker

`core/worker` and `task` were to end up smaller than the 8,258 lines of the release (`72d2717`). With
the features since, they had 9,091. Six changes took out 757, and `src` fell by 761. Other work added
41 meanwhile, so they had 8,375 at that point: **the aim is missed by 118 lines.** `core/worker` went
from the release's 5,176 to 4,864, and `task` from 3,082 to 3,511.

| Change | Lines |
|---|---|
| `8b42e31`: grants and seceding call `Tasks` directly, and `Slots` extends the pool, so the call-backs and forwarding go. A process lists its own kept results, and the ledger has no reservation objects | 362 |
| `f1a8b9c`: an execution fills in its own report, and filling and prefaulting share their threads | 185 |
| `bd8e902`: which processes have seceded or are to be interrupted is derived, and the arena's map loads inputs | 72 |
| `7deed2e`: no reprieves for hot results, no warming before a fetch has a source, one trimming of tracebacks | 70 |
| `04cb481`: a table of simple events, a task's crowding worked out once, no class for a narrow arena | 49 |
| Reclaiming is two functions and no class, two loops are sums, and two wrappers go | 19 |

Nine small modules went into others, so about a tenth of that is their headers and imports. A tiny task
costs the state machine 73 to 102 µs, against 81 to 101 before, in three turns on a busy machine.

A second reading of both folders, with searches for repeated code and for unused names, found only
those last 19 lines, and none in `task`. What is left to cut is a feature, a short cut on a hot path,
or a small function whose name explains it.

Six rules were switched off in 18 simulated scenarios of 10 seeds, many of which spill. The figures
are ratios to the run with the rule: of time as a geometric mean, and of bytes in all.

| Without | Time | Copied | Written | Outcome |
|---|---|---|---|---|
| Passing over a hot result that has come back | 0.999 | 0.992 | 0.999 | Deleted |
| Early inputs leaving room for running tasks' growth, besides the reserve | 0.999 | 1.000 | 0.995 | Deleted. On real processes `persist-loop` took 19.7 s, against 20.3 with it |
| Making way for tasks that are not first | 0.999 | 1.004 | 0.993 | Kept: see below |
| Sparing queued inputs that are hot or gathered | 1.000 | 0.999 | 0.999 | Kept: see below |
| Waiting longer for an offer's answer while much is leaving | 1.001 | 1.007 | 1.037 | Kept |
| Spilling for what tasks are expected to take (24 scenarios, 3 seeds) | 1.007 | 0.980 | 1.006 | Kept: nights on 4 and 8 slots took 6% and 11% longer |

The simulator was wrong about at least one of the third and fourth. With both off, `persist-loop` on
two real workers took 21.9 s (21.2 to 22.9) against 20.1 (19.9 to 20.6), and its slots were busy for
73% of the time against 93%. `nightly` and `join` did not change. The likely cause is that simulated
processes keep no free heap, which is what making way takes back.

Warming a large copy's pages while it waited for a source was deleted unmeasured: since
[broadcasts](broadcast.md) a source is named at once, and the fetch warms them.

What is left of the code that is new since the release is below. Figures marked ~ count only whole functions,
and not the lines that call them.

| Part | Lines | What needs it |
|---|---|---|
| `task/process/seeds`, of which about 60 were in `forking` | 152 | Answers as on one machine (promise 2): a fork reseeds exactly the unseeded generators |
| `task/data/draws` | 89 | The same: two tasks never silently draw the same numbers |
| `task/live/kinds` and `watch`, beyond the release's | 60 | The same: one task's change to a hot value reaches no other |
| `task/uploads/code`, beyond the release's | 47 | An upload hides an installed module only from its own user |
| Running, halting and cutting [tiles](tiles.md) | ~71 | The rate of tasks on millions of them |
| `task/scratch`, and letting go of inputs early | 64 + ~18 | A [skewed join](skew.md) within the cap (promise 3) |
| `task/live/indexes` | 61 | A lookup table is hashed once, and not by every task |
| `following`, and reporting a lag | 44 + ~10 | A [broadcast](broadcast.md) is not held up by one slow link |
| `restarts`, and choosing whom to oust | 32 + ~35 | No task starts again or waits for memory for ever |
| Leaks, and room for rare heavy tasks | ~22 | [Uneven tasks](uneven-tasks.md) spill nothing needlessly |
| Reading a compressed input from disk | ~22 | [Compression](compression.md) |

By estimate, merging modules that have different jobs, and events and effects into classes with
optional fields, would give about 90 lines more. That was not done: it would not make the code simpler.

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

## The rules in detail

### Why a task starts again

A worker kills a task and starts it again for these causes, unless the task is `once`. The limits
are for each worker.

| Cause | At most | Then it fails with |
|---|---|---|
| Several tasks wait for memory, and it is the youngest. Or it waits for other tasks or a lock, and its memory keeps them from running for 3 s | 10 times | `ClusterFull`, if no other worker has room |
| Another worker could [give it more](../docs/reference/memory.md#a-task-that-does-not-fit) | 3 times | It is paged instead |
| It fits only without what earlier tasks left in its process | Twice | The same |
| It fits only if a [shared input](../docs/guides/shared-data.md) is unloaded | Twice | The same |
| It fits only without the shared libraries | Once | The same |
| It fits only if its inputs are read straight from disk | Once | The same |
| It fills memory inside one system call, which can't be paused. It is then given all the memory there is | Once | `TaskMemoryError` |
| Its worker's memory and spill disk are both full. It moves to another | Until `full_timeout` | `ClusterFull` |
| Its process dies, as by a segmentation fault or `os._exit` | Twice | `KilledWorker` |
| Its process is killed before it could begin | 100 times | The same |
| Its worker's [lease](../docs/reference/promises.md#leases) expires | 10 times | The same |
| It waits for a spill disk that hangs | 10 times | The same |
| It is a reader that [lent its slot](waiting-for-storage.md), and no reader gets one back for 5 s | Once, since it then keeps its slot | |

A lack of memory never restarts a task that has had [side effects](../docs/reference/promises.md#how-side-effects-are-detected).
Other tasks give way to it, and it waits for those that can't. If there is still no room, it is
[paged](../docs/reference/memory.md#paging). Dask's writers, and tasks that are `repeatable` or have `retries`, do restart.

### Reuse of processes

- **Caches** stay until the memory is needed and no result can be spilled. The process is then
  replaced. One that holds over a quarter of the memory is also replaced for a client's first call
  of a function.
- **A process that leaks** is replaced between tasks, before anything is spilled. So is one with its
  own copy of libraries that the worker has since come to share.
- **Freed heap** is kept for the next task. It is given back when the worker needs it, or after 10 s
  without a task.
- **A decimal context, working folder, `numpy.seterr`, pandas option or Dask setting** that a task
  leaves gives its client processes of its own. Another client's task fails if it must run there, to
  take a result that can't be pickled. Clients with equal uploads and variables share all else that
  their tasks leave in a process, as on Dask.
- **Large libraries are imported once** for each worker, when that saves memory or time, and new task
  processes are then forked from that copy. So a task is too late to set a variable that one of them
  reads on import. They are NumPy, pandas, Arrow, Dask's collections, SciPy, scikit-learn, torch,
  xarray, Zarr, XGBoost, LightGBM, s3fs, boto3 and requests. An idle worker with no set-up begins on
  them as soon as a connected client builds a dataframe or an array, or imports their libraries, and
  replaces the processes that lack them and have cached little. If a plugin or `client.run` then comes
  before any task, it starts over, so that these still come first.

An idle process that is replaced, or whose worker stops, ends as Python does. After its plugins'
teardowns, it waits for threads that are not daemons, runs the exit handlers that it registered
itself, and closes its files. Threads and handlers each get 10 s, and the worker's log says if that
was too little. A process loses its buffers if it crashes, is killed with its running task, or finds
no memory to end in. [Some of its handlers' removals are left out](../docs/reference/what-a-task-may-rely-on.md#exit-handlers).

A `LocalCluster` gives its tasks these settings, as they are when it is made: `dask.config`, the options
of pandas and xarray, NumPy's print options and `decimal.DefaultContext`. If an option of those three
libraries was set then and changes later, as when its `with` block ends, later tasks get the new value.
NumPy's are each thread's own, and follow the thread that made the cluster for as long as that lives.
[Nothing else that the script did](../docs/reference/what-a-task-may-rely-on.md#the-scripts-own-settings) reaches them.

Task processes have one BLAS thread, unless the worker was started with `OMP_NUM_THREADS`,
`OPENBLAS_NUM_THREADS` or `MKL_NUM_THREADS`. Results are identical to a single machine's only if
that uses as many. `ORT_DISABLE_TELEMETRY` also defaults to 1, since ONNX Runtime's telemetry keeps
a process from being forked.
