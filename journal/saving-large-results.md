# A finished task never changes the world again

[Replays](replays.md) has the task process's half. This is the scheduler's: when a second run is avoided altogether, and
what is remembered for one that is not.

## The problem

A marked result was saved only up to 256 KiB. A larger one was recomputed when its worker was lost, and that run could
rewrite what was "its own". With no fault but one killed worker, scripts showed an order charged twice, a row and a
part doubled, and about 70 of 140 finished exports rewritten in place. The scheduler's share of the guess was
`families` and `authorship`: which tasks had written which files, variables, datasets, events and queue items.

## Options

| Option | Verdict |
|---|---|
| Never run a marked task again, and keep two copies on workers | One log line would put 40 TB of input on disk twice. Losing a fifth of the machines would still lose 4% of it (estimates). Copies on peers also need new rules for restarts, eviction and a single machine |
| Save every marked result in the state folder | The same 40 TB, through one scheduler |
| Save nothing more, and only replay | Safe for files. But a charge is repeated, and a task that fills its SQLite file fails |
| **Save within an allowance, and replay past it** | Real writers mostly return little, so they never run again. Readers that only look like writers are recomputed |

Spark and Ray recompute, and require tasks to be repeatable. Beam, Flink and Temporal record a result before anything
follows it (all recalled, not tested). None guesses who owns a file.

## Saving

It is the existing `Saving`, with these changes.

- **Large results have room of their own,** `saved_per_user` and `saved_total`. The prototype gave them half of the small
  ones' room. The room now returns as each task is forgotten, and not with the last of its batch.
- **Their takers wait,** so a loss before the save has reached nobody.
- **A group is saved whole or not at all.** At a group's first large result, its unfinished tasks times that size must
  fit. Otherwise every task that the group has so far is passed over. The count alone would have let the last few
  through. `once` tasks and Dask's writers are declared, so as many of those are saved as fit. One large result among
  many small siblings may be passed over, since their sizes are not yet known.
- **Large saves have their own queue** and buffers. In one queue, eight large results could take all the buffers and
  connections. Strict priority would starve the large ones. I first allowed four at a time whatever their size. Then 500
  results of 400 KiB took 2.1 to 2.3 s, as few shared a sync. Only those that are streamed are now limited to four.

Tasks that log a line and return an array, on four workers and eight cores of a busy machine. Each figure is the range
of three alternate runs, from `map` to the end of `wait`.

| Results | Seconds, with `saved_per_user=0` | With the default | The scheduler's CPU seconds |
|---|---|---|---|
| 512 of 8 MiB, so none is saved | 1.6 to 2.7 | 1.6 to 2.9 | 0.3 to 0.6, and 0.4 to 0.5 |
| 30 of 8 MiB | 0.05 to 0.06 | 0.33 to 0.61 | 0.03, and 0.5 to 0.6 |
| One of 200 MiB | 0.12 to 0.54 | 0.44 to 0.75 | 0.01 to 0.03, and 0.3 |
| 500 of 400 KiB | 0.09 to 0.11 | 0.85 to 0.92 | 0.06 to 0.08, and 0.8 to 0.9 |

So a full allowance costs 0.3 to 0.8 s. A small marked task beside those 30 took 34 to 41 ms (median), and 29 to 34 ms
when none was saved. The prototype, with no rule for groups, took 1.8 s in place of 1.5 for the 512.

## What is remembered

One fact has three bits: an effect, files left, and something sent. They pass to the tasks that submitted this one, since
a parent's second run submits its children afresh. That holds for a child that raises, or that ends after its parent.

- **A child carries its fence in its options.** The prototype looked up its nearest finished elder as it was sent. That
  elder may be forgotten by then, and a replay's child would have written for real.
- **A killed child fails the second run that submitted it,** which might otherwise wait for its `Event` for ever.
- **A value must match the first, even if nobody saw it,** after any effect but a send. My first design let an unseen
  value differ, as it may for a pure task. But a replay of "read n, write n + 1, return n" returns n + 1.
- **Shared names need no scheduler.** The client marks a first run that changes one, and kills a second. At first that
  mark also barred a restart for memory, as a file's does. Two tasks that signalled by an `Event` then failed, where they
  had taken turns.
- **A repeated send is announced,** for ten tasks of a group. A warning for each would flood the user of 100,000 readers.

Formats 5 and 6 are read as they are. Their stamps set the bits, and a mark with no bits counts as a send. Rewriting their
rows would have needed several times the journal's size in free disk, for nothing.

## What could not go

`again/reruns` holds back an original that returns while a second run is under way, and a deserted second run has an hour
to finish. Both were written for a file that is half rewritten, and we expected to delete them. But a second run still
repeats what it sends. One that empties and refills a table through `psql` or a bare driver is half way in just the same
sense. Without them a taker could read that table, or it would stay half empty. So they stay, as does `withheld`, for an
original that a differing send contradicts. Only the failure for a file that was cut short has gone.

## The rules in detail

### Room

The result of a task with side effects is copied to the scheduler's state folder, which takes about
a thousand a second. If its worker's link breaks meanwhile, it is awaited for `worker_timeout`. It
stays there until nothing that came of the task is held.

| Size | Room | Past that |
|---|---|---|
| Up to 1 KiB | Always | |
| Up to 256 KiB | 256 MiB for each user, or a quarter of their state quota. Each counts for at least 4 KiB | If it is lost, it fails with `KilledWorker` until you `retry` it, unless it is from one of Dask's writers |
| Larger | `saved_per_user` (256 MiB) and `saved_total` (4 GiB), while the user has under a quarter of their state quota and of the disk's free space | If it is lost, its task has a second run |

Tasks that take a larger one wait until it is saved. None of a group of similar tasks is saved if
they can't all fit, unless they are `once` or Dask's writers. So readers that write a log or start a
program cost nothing, and leave the room to others.
