# Leases that outlast the scheduler

Only the scheduler renewed leases, so 3.5 s after it went, every task in the cluster was held still.
After 20 s of that, tasks whose HTTP server had hung up returned 751,545 to 1,262,085 for a total of
2,700,000, with no error. Tasks whose PostgreSQL transaction had timed out raised, were started
again, and left 340 rows for 200. Three earlier fixes had each treated a symptom: a rerun for a held
task that raises, last leases at SIGTERM, and a kill for held runs with an exclusive file lock.

## What can't be had

A lone worker that hears nothing can't tell a stalled scheduler from a cut. The scheduler can't tell
that cut from a dead machine. So of "tasks go on without the scheduler", "a dead worker's tasks start
elsewhere" and "two runs never overlap", one must give way, unless a third party that both ask is
in reach. The same holds for any group that has most of those third parties in it.

We never give up the third. `longest_outage` (300 s) bounds the other two: tasks run that long with
no scheduler, and wait that long for such a group. 300 s covers a machine's reboot and the restart
of a journal of millions of tasks (23 s for two million). With no bound, a vanished lone spot worker
would stop its job until an operator came.

## Options

The chances are for a fifth of the machines vanishing at random. They are calculated, and only the
last option was built.

| Option | Outcome |
|---|---|
| A longer lease | Every frozen or vanished worker then costs as long as the longest outage |
| Go on when the scheduler refuses calls | A firewall refuses them too, and a stalled scheduler does not |
| Go on unless a peer says that the scheduler has given this worker up | Unsafe: two workers that are cut off together reassure each other |
| Each worker has five witnesses of its own, and needs three | Each worker loses its majority with a chance of 5.8%. Of 2,000, that kills the tasks of 93 healthy ones, and 23 dead ones can't be fenced. Nine witnesses still leave 2%, for each worker. Unequal quorums only move the harm between the two |
| The same, but a witness counts only while it has a lease itself | A small cut-off group then dies out by itself. With three of five so does the healthy four fifths, and with two of five the scheduler must peel a graph, one lease a layer |
| One jury for the cluster, which every worker asks | 2% for the whole event. But each juror would take 2,000 TLS connections inside its cap |
| **One jury, whose word is passed on** | Chosen |

## The design

What a jury says is about no worker in particular: "until then, no scheduler gives up anyone whose
lease is stamped after this floor". So one peer's word is enough, and a peer can pass on what is left
of it. Safety rests on the jury alone, and the graph of peers can be careless and redundant.

- **The jury** is up to nine workers, one a machine, or three if there is one machine. A truce takes
  promises from more than half, and fencing takes half. So of two workers, either may die.
- **Peers.** Workers are put in a line by their random process numbers, so that no rack is at its
  head. Each asks five that are four to eight times nearer the head. Idle ones relay on demand.
- **To give a worker up,** the scheduler raises the jurors' floor to that worker's last stamp, and
  waits out what they had promised. That is nothing, unless someone had asked. Healthy workers have
  later stamps, so they still get a truce if the scheduler dies the next moment.
- **A new jury** is journalled before anyone hears of it. Each worker says when it has changed over,
  so the scheduler knows which juries to fence for which worker, and no handover is needed.
- **A juror that is stopping** is released only once the busy workers have a jury without it. With no
  scheduler it stays for as long as it is asked. So workers that are stopped with their scheduler
  finish their tasks, in whatever order the signals come.
- **A new scheduler** fences the old juries only if a worker is still missing after recovery. Until
  then the tasks that it found wait, and new ones run. It grants leases while it recovers.
- **Jurors promise even while they hear the scheduler.** Otherwise a hung link process, or one
  congested link, would kill tasks. It costs up to 4 s more when a worker is cut off from the
  scheduler but not from its peers.
- **If the jury is out of reach,** the scheduler calls the lost worker's own port, or sees on its own
  machine that the process has not run for longer than a truce. These cover the only worker of a
  small cluster in most cases. It does so only once another worker could take the tasks.

## A lapsed run is killed

We first meant to distrust a held run's result and error. But by then it may have uploaded a cut
file. So the guard kills it 0.4 s after its lease ends, just before the scheduler may start a second
run, and the worker refuses to renew it if the guard is late. That also frees its locks, shared ones
too, so `gate/locks.c` went.

Nothing shows whether a server noticed a hold, since any timeout is possible. What can be known is
that no scheduler can have acted on it. A freeze shorter than the lease, or a hold of under 0.4 s,
therefore costs nothing, for gangs and `once` tasks too.

A congested link may now cost its runs, where it used to hold them. So a worker whose renewal came
too late on an unbroken link asks for three times that delay, up to 20 s, for the next two minutes.

## Figures

From the real scheduler machine and the workers' lease code on a fake clock (`tests/core/test_truces.py`),
with 2,000 workers and 0.1 s for each hop.

| | |
|---|---|
| Calls between workers while the scheduler answers | 0 |
| The scheduler's review of the jury | 1 to 2.5 ms, once a second |
| Calls a second for each worker with no scheduler, if all are busy, or 20 are | 13, or 1.3 |
| Most workers that call any one | 47 to 56 |
| Healthy runs killed when the scheduler and 400 workers vanish | 0 of 1,600, in each of two draws |

With 48 real workers on four cores, we killed the scheduler and froze ten workers. None of the other
38 tasks paused for more than 20 ms, and the ten ran again after the restart. A worker used 1.1% of a
core meanwhile, against 0.4% before, and 0.3 MiB more. More real workers than that are untried.

Both failures above are gone: 2,700,000 twice, and 200 rows in 29 s, as in version 0.3.

## When most of the jury vanishes

Eight of twelve machines vanished, and sixteen tasks of half a second waited 300 s.

| Option | Outcome |
|---|---|
| Start a task elsewhere if it has had no effect, and have a first effect need the scheduler's own lease | Unsafe: detection misses database drivers and open files, so two runs could overlap. And every writer would be held in an outage |
| A larger quorum for a truce, such as seven of nine | Still leaves 24% of those losses unfenced, and a zone that is lost with the scheduler would kill every task |
| A short truce for short tasks | A straggler among quick siblings would be killed by a plain outage |
| **A majority's truce is short for short tasks, and a unanimous one is not** | Chosen |

A worker names its *patience* in each request for a lease: four times what its runs should take, and at least 10 s. It uses the
least of those that the scheduler may have heard last. Past that, only a truce that every juror has promised counts, and so any one
juror can fence it. Runs never overlap, and a plain outage kills nothing. The price is paid when the scheduler is away, a juror is
lost, and a run takes four times as long as any like it.

A worker with one task of unknown length still holds all its tasks for 300 s. So does any worker across a scheduler's restart.

## After a power cut

When 1,008 workers and the scheduler were all killed and started again, almost no task ran for 30 s. They came back on new ports, so
each old one had to be seen to have ended, by a neighbour. That is asked for 16 at a time, at most four times a second: 63 rounds,
or 16 s at best. This was traced in the code and in `tests/core/test_truces.py`, and not on such a fleet again.

Had one machine stayed down, the wait would have been 300 s, as a dead jury could not be fenced. Now a juror that has ended counts
as fenced, once its last promise has run out. The jurors are in the first round.

## Wrong guesses

- Random partitions and restarts made two runs overlap in 3 of 580 seeds. Recovery can end 1.5 s
  after the last worker is back, and fencing a jury that has promised nothing is instant, so the old
  scheduler's own lease was still running. It is now waited for, and 2,980 seeds are clean. With
  fencing switched off, 8 of 20 fail.
- A new scheduler that found no task had no one to fence, we thought. With real processes, a task had
  begun before its batch was on disk, and ran twice at once when its client sent it again.
- A task that found the tail of an idle worker's lease called the jury at once, and a short delay
  could have killed it. An idle worker now drops a short lease.

[The manual](../docs/reference/promises.md#leases) lists what truces do not cover.

## The rules in detail

### Leases

A worker runs its tasks under a lease of 7/8 of `worker_timeout`, which it renews eight times in
that span. Over a slow network the lease is longer, up to 20 s. If it expires, each task is stopped,
with its threads and child processes, and is killed 0.4 s later. Only after that does the task start
anywhere else.

While no scheduler answers, workers renew their leases through a quorum. That is a majority of up to
nine chosen workers on different machines, or of three if there is only one machine. So tasks keep
running through a scheduler's stall, restart or takeover, for up to `longest_outage` (300 s). The
scheduler tells at least half of the chosen workers before it gives up on a worker. Those that are
known to have ended count as told.

A worker whose tasks should all end soon is content with a majority only for four times their
length, and at least 10 s. After that it needs all the chosen workers, so the scheduler need tell
only one. A task's length is the longest of three or more like it, or its own age if that is more.
No such bound applies beside a task that is `once`, has seceded or is known to have had an effect.

| If | Then |
|---|---|
| The only worker, or most of the chosen workers, are lost at once | Their tasks may still be running. A worker's short tasks start again after that bound, if one of the chosen workers is left. Others are not restarted for `longest_outage`, and the log says so. After a scheduler restart, that applies to all the tasks that it found |
| A chosen worker is lost while the scheduler is away | A task that outlasts that bound is killed, and starts again |
| A worker's own process stalls for about 3 s or more | Its running tasks may be killed, and start again |
| A whole node is frozen | It keeps its file locks and transactions until it wakes, so a second run may wait or raise, as on Dask. `retry` it then |

`slackwater retire --gone NAME` ends the wait in the second row. So does any proof of a worker's
fate: it returns, answers on its port, reports its exit, is seen to have ended, or is frozen on the
scheduler's machine. A reboot of its host counts too, as does a restart of its container under the
same worker name.

A lease can't prevent these:

- Some code runs for a few milliseconds after a freeze, until it is stopped from outside. That
  applies to a task that blocks or takes over `SIGURG`, a statically linked child, and a child that
  was frozen without signals, as by a cgroup.
- A scheduler that starts on an old copy of its state folder does not know of a missing worker's
  lease.
