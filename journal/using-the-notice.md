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
