# A stopping worker uses its notice

When all workers got SIGTERM together, the scheduler saw nowhere to put their results and let them go
at once, with status 0 and nothing in their logs. Replacements came 3 s later, well within
`drain_timeout`. The spill folders had gone with the machines, and so had a published dataset.

| Option | Outcome |
|---|---|
| Wait only without a `--spill-dir` | A folder that was given may still go with its machine, as it did here |
| Wait only for published results | Anything else that is held may be just as hard to make again |
| A second SIGTERM ends the wait | Slurm signals every process and `nodes` passes its own on, so two arrive unasked |
| **Always wait, unless told by SIGUSR1 that no replacement is coming** | Chosen |

A worker can't tell a reclaimed machine from an operator who stops everything, so the operator says
so. `LocalCluster.scale` does, and `close` and Ctrl-C never waited. Nor does the last worker wait if
the state folder has all that it holds, or if the rest can't be pickled.

The cost is that restarting a cluster's only worker by SIGTERM takes `drain_timeout`. It writes its
results to its folder after 5 s, so a harder signal later on loses nothing more.

A successor that is started in the same spill folder waits for its predecessor's file, so at first each
waited for the other. It now leaves a note beside that file, which counts as SIGUSR1.

## It waits for its tasks

`drain_timeout` was 60 s for tasks too. So every rolling update killed the night's script, a fleet
that shrank failed a `once` task of 80 s, and a plain task of 75 s took 148 s.

| Option | Outcome |
|---|---|
| A larger default | The last worker would wait as long for an heir that is not coming |
| Wait only for scripts and `once` tasks | Throws a long plain task away, though whoever sent the signal has a deadline of its own |
| A second setting for tasks | A given `drain_timeout`, as under Slurm, would no longer limit the stop |
| **No default. The 60 s count from the last task's end, unless one is given** | Chosen |

Results still leave at once, and what is left is written out after 30 s, so a SIGKILL in the wait
costs only the running tasks. SIGUSR1 keeps its limit, as `LocalCluster.scale` blocks on it. A
successor's note does not bring that limit, or a prompt restart would kill the script.

The first version hung in the simulator. A script waited for a GPU that only its own stopping worker
had, and the replacement waited for that worker to go. The old limit had hidden this. So a stopping
worker now runs whatever its script submits that no staying worker could, and not only when it is the
last. Real clusters then showed two more waits with no end. Two stopping workers each had a script that
needed the other's resource, so one now also runs what another stopping worker's script can't run at home.
And `scatter` and `replicate` waited for a staying worker, so in such a script they return at once if
there is none, and the copies follow. A gang that needs a stopping worker fails after 60 s. A script that
waits for an outside client's task, with no staying worker, still waits for the next signal: running
that too would keep the worker for as long as anyone submits.

The cost: on a spot machine, a task that can't finish starts again when the machine goes, which may
be a minute later than before. A task that hangs keeps its worker until the next signal.

## It waits while the handover advances

The 60 s were meant for an heir that is not coming, but they also [cut short a slow
store](bugs/slow-handover-is-cut-short.md). At 30 MB/s they save 1.8 GB of a worker that may hold 100.

| Option | Outcome |
|---|---|
| More requests at once | Each takes 16 MiB of the cap, and starved cores gain nothing |
| Wait while any copy is being sent | A store that refuses every write is tried each second, so the worker would never leave |
| **Count the 60 s from the last result that left, or the last new part that was stored** | Chosen. Each counts once, so the wait ends |

A given `drain_timeout` and SIGUSR1 keep their limits. One result that takes over 60 s to reach another
worker still shows no progress, and stays in the spill folder.
