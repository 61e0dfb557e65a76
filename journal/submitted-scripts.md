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
