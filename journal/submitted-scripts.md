# Submitted scripts

## The problem

A night needed some machine to stay up for its client. A detached graph outlived its client, but a
script has steps between its graphs, and what it printed was only in workers' buffers. A client that
was killed left its job running for the 60 s of `client_grace`. Nothing gave cron an exit status.

## Where the script runs

Only the last of these was built. The others were ruled out by reading the code.

| Option | Why not |
|---|---|
| Beside the scheduler, as `run_on_scheduler` does | It would end with each restart or takeover |
| A new kind of process on a worker | It would need its own cap, lease, recovery and placement |
| In the task process itself, by `runpy` | `os._exit` and signals would look like crashes, C's output would be missed, and `multiprocessing` would import the wrong `__main__` |
| As the child of a seceded `once` task, its *driver* | Chosen. It costs a second Python |

So the gate caps it, a lease fences it, a restarted scheduler adopts it, `cancel` reaches it by its
job, and a retiring worker waits for it. None of that is new code.

## What the scheduler adds

A published future and a `Queue` would nearly do for the record and the output. But anyone can read
both, neither is bounded for a job, and nobody would be there to act on a lost driver. So there are
two shelves. A script's state is not stored: it follows from its record and its driver's task.

- **Adoption.** `submit` sends the task, and then has it adopted. A driver asks before it starts its
  script, so one that was never adopted, such as the loser of two submits with one id, runs nothing.
- **That question is the real `once`.** A `once` task fails if it was only queued on a lost worker.
  The record knows that the script had not begun, so the task is retried.
- **Clients end after the process.** Ending them at the cancellation would raise in a script that has
  5 s left, and its `with` blocks would commit half a file.
- **Output goes by its offset,** so a piece that is sent again adds nothing. The driver drops the
  middle rather than hold the script up: one that printed 1,000 MiB ended in 4.7 s.
- **A draining worker sends no signal.** A script with the default handler would die at once, although
  it might have ended in time.

## Slots, places and depth

A seceded driver takes no slot, but twenty would fill a small worker's memory, and a `once` task can't
be made to give way. So each takes one of a worker's `scripts` resource. A script that waits for one
that it has submitted would then deadlock, so that one takes only a sliver.

An ordinary nested client gives each task a depth and a parent. For a night that is 3 million calls
into Python at the scheduler. Without them, the script's tasks would be no deeper than the driver, and
a worker whose waiting tasks hold a quarter of its memory starts only deeper ones. So the driver has
depth -1, and the script's tasks are as a laptop's.

Three one-slot workers of 384 MiB on four shared cores, three runs each, in turn:

| Work | From a shell | Submitted |
|---|---|---|
| 30,000 trivial tasks | 0.89, 0.75, 0.83 s | 0.96, 0.82, 0.81 s |
| Two passes over an array of 1 GB | 1.54, 0.64, 0.72 s | 1.37, 1.03, 1.03 s |

The second is slower once warm. The likely cause, not confirmed, is that the script and its driver
take much of one of the three small caps.

## Sharing places

A freed place goes to the user who has fewest, but one user's long scripts could take them all first.
Only the last of these was built.

| Option | Why not |
|---|---|
| Stopping a script for another | It may not run twice |
| A further place for a user who has none | On a small worker, two scripts that can't give way would pass the cap |
| A limit that the operator sets for each user | The default would still starve the night |
| Keeping a fifth free, as the quotas do | Chosen. With two places and several users, each user runs one script at a time |

## Wrong guesses

- That depth -1 needed no other change. A worker's least depth is 0 at rest, so the driver never started.
- That a `once` task fails when its worker is lost. It fails when it is next to be sent, so with no
  worker or no free place, `wait` hung. The scheduler now asks for that verdict itself.
- That scripts would start in turn. Keys begin with a random session number, so the first of four ran
  last. A driver's priority is now its time of submission, negated.

## Not done

- A script has no cap of its own below its worker's.
- The fault harness submits no scripts; the simulator's `--teams` does.

## The rules in detail

### Queueing

- **Memory.** The script and its child processes count towards the worker's cap. Results are spilled
  and other tasks give way to it. If it still does not fit, it is [paged](../docs/reference/memory.md#a-task-that-does-not-fit).
- **Slots.** It needs a slot only to start, so a cluster with one slot can run it.
- **Queueing.** A worker runs one script for each GiB of its cap, and at least one, unless it has
  `--resources scripts=N`. Further scripts are queued, and users take turns. A script that another
  script submits does not count. An adaptive cluster grows for queued scripts.
- **Fairness.** Once there are several users, the last fifth of an environment's room for scripts,
  rounded up, is for users who have none running. If there is room for several, the very last is for
  such a user with `--min-slots`.
- **Files.** Its current folder is the worker's, or its copy of `--working-dir`. That copy is
  deleted at the end, with a note in the output if the script wrote to it.
- **The end.** Its child processes are killed, its graphs are stopped and freed, and its locks are
  released. What it published stays. Tasks that it fired and forgot go on, unless it was cancelled
  or lost.

### Failures and output

| Event | What happens to the script |
|---|---|
| The scheduler restarts, or a standby takes over | It keeps running, through an outage of up to `longest_outage` (300 s), and so do `wait` and `logs --follow`. A new `Client()` waits, unless it is given a `timeout`. Its clients follow their worker to a scheduler's new address |
| Its worker dies, or is frozen or cut off until its [lease](../docs/reference/promises.md#leases) expires | It is *lost*, and fails with the worker's name once it can't be running any more. With `--restarts`, it starts again after its earlier tasks have stopped, and [takes their work over](../docs/guides/submitting.md#survive-a-lost-worker) |
| It exits while the scheduler is away | Its worker keeps its status and its output, however long the outage |
| A worker's spill disk has no room for it | It is queued for another worker. If all refuse it, it fails after about two minutes |
| It exits while its worker is cut off, and that worker is then given up | It counts as lost, since nobody can tell that it had ended. With `--restarts`, it runs twice |
| Its worker is lost before it has begun | It starts elsewhere, which does not count as a restart |
| It outgrows its worker's cap, and can't be paged | It is killed, and counts as lost |
| `slackwater retire` names its worker | It keeps running, and the worker exits after it. `retire` waits, or fails if no other worker can run the script's tasks |
| Its worker gets SIGTERM or SIGUSR1 | After SIGTERM, the worker waits for it. After SIGUSR1 it has 60 s to end, and is then lost. A `drain_timeout` limits both. If it gets SIGTERM too, as under Slurm, it is lost at once |
| The cluster shrinks | `adapt` never retires its worker, and `scale` stops that worker last |
| It is cancelled, or its user's token is revoked | It is killed at once, or within 5 s if it has a file half written. Its `finally` blocks don't run |
| A backup is restored in which it is unfinished | It fails as a [`once`](../docs/reference/promises.md#when-a-task-can-run-twice) task does, and is not restarted |

Standard output, standard error and what the script's tasks print form one stream, in order. `logs`
writes the exact bytes to a pipe or a file. On a terminal it escapes control characters, so colours
don't show.

Past the limit on all output or on ended jobs, the oldest are dropped from the user who has most. A
killed script loses the output that it had not sent yet: normally its last 0.1 s, or all since it
could last reach the scheduler. While the scheduler is away, each worker keeps the last 1 MiB of what
its tasks print, and the output says if that was too little.
