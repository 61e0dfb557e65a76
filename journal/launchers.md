# Launching workers under Slurm, and how many to want

## The launcher

A Slackwater client refused dask-jobqueue's `SLURMCluster`, whose scheduler is Dask's.

| Option | Outcome |
|---|---|
| Give that class our own `scheduler_cls` | Not built. Its base class scales and adapts through Dask's protocol |
| Copy its arguments | Not built. Sites keep their settings in its configuration files |
| Its `SLURMJob` writes the directives, and our `Adaptive` does the rest | Chosen. `scale` is the same loop with equal bounds, which is what replaces a job at its walltime |

Slurm's own SIGTERM leaves only its `KillWait`, so the script asks for an earlier one, and `exec`s `nodes` to receive it. A job stops counting
once its workers retire. Otherwise jobs that began together would all wait for heirs that nobody had submitted.
`squeue` is asked only while some job has no workers, and then every 10 s.

Under Slurm 22.05 on one machine, with room for four jobs, a persisted array of 122 MiB outlasted scaling from six jobs to two,
both of those reaching a 3 min walltime together, and adapting down to one. No task ran again. From no jobs, a task was answered in 5 s.

## `wanted_workers`

| Fault | Now |
|---|---|
| Hundreds of workers for tasks that name a lost one | Only tasks that a further worker could run count, within their user's most |
| From 1,001 to 1 as the last worker died | The last workers' size is remembered: 1,001 and 1,001 |
| A task's length grew with the time that it had waited, even with no workers | It grows only while such tasks run |
| Tasks that waited for resources did not count | Each counts for the share of a worker that it takes |
| It was 1 while a restarted scheduler awaited its workers | It is their number |

A scheduler that has never been asked while it had a worker still wants one, which shows what they are like. Assuming one slot each
would start 64 times too many large machines.
