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

## The rules in detail

### Supervising workers

`up` and `nodes` restart a process that dies, after 0.5 s at first, and after up to 30 s if it keeps
dying. A retired worker stays stopped. They leave no process or temporary file behind, even after
`kill -9`.

`nodes --spill-dir D` keeps its workers' results for its next start, which finds them by `--name`,
or else by the host's name. If it starts with fewer workers than before, it moves the other workers'
results into the remaining spill files. If the disk is too full for that, those workers run again
too, and a worker with no folder is left out.

`LocalCluster` is `up` as a Python class. It takes dask.distributed's `n_workers`, `threads_per_worker` (the
slots), `memory_limit`, `host`, `scheduler_port`, `local_directory`, `dashboard_address`,
`silence_logs` and `env`. It also takes any setting by name, and `restart=False` to leave dead
processes dead. Its workers import from your `sys.path`. When it grows, as after `scale(0)`, it
first starts the workers that left results on disk. It takes `scheduler_file` and `etcd` only from
its arguments, since in the environment they lead to another cluster.

### Scaling, and Slurm

`wanted_workers` leaves out tasks that name
workers, need a resource that no worker has, are moved to workers larger than most, or would exceed
their user's `--max-slots`. It does not fall when workers are lost. It depends on a worker's size, so queued work asks for just one worker
until the number has been read with a worker connected.

A Slurm job's workers divide its `memory`, less 1/32 or 64 MiB. 

| When | What happens |
|---|---|
| You call `scale` | It takes workers, `jobs`, `cores` or `memory`, and rounds up to whole jobs. It returns once Slurm has accepted them, and raises if `sbatch` refuses |
| It scales down | Queued jobs go first, then idle and empty ones. Workers finish their tasks and hand over their results, within the notice below. Results that nobody takes, as after `scale(0)`, are recomputed |
| You call `adapt` | `minimum` and `maximum` also have `_jobs`, `_cores` and `_memory` forms. It retires only whole idle jobs, and loses nothing |
| A walltime nears | Slurm sends SIGTERM a tenth of the walltime ahead: at least 30 s, and at most 10 minutes. A replacement is submitted |
| A job ends in another way | It is replaced within about 10 s. If none of its workers ever joined, a warning names it, and the wait doubles each time, up to 10 minutes |
| The cluster closes, or your program ends | Its jobs are cancelled. If your program is killed, they end after `death_timeout`, which is 60 s here |

| Recipe | How it was checked |
|---|---|
| [Slurm](../deploy/slurm.sbatch) | Run under Slurm 22.05 without cgroups: two jobs at once, on two Slurm nodes that were one machine |
