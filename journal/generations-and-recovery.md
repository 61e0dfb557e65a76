# Generations and recovery

A lost result is recomputed, and may come out differently: an unseeded fit, a timestamp, a set that
pickles in another order. No answer may mix the two versions, even when the scheduler restarts in
between with its last 100 ms unwritten, and a worker that was given up returns with the old one.
Nor may a restart redo finished work.

The options below were weighed by argument unless a figure is given. The figures come from the
simulator and from the fault harness on real processes. Seeds are as of the commit before each fix,
and a simulator seed means another scenario once the generator changes.

## A result is named by its checksum and basis

Every copy carries its checksum, and its *basis*: a hash of the checksums of the inputs that it was
made from. A copy is taken if its checksum is the one on record, or, with none on record, if its
basis matches the inputs' checksums.

| Option | Cost |
|---|---|
| Number each run of a task | The number must be on disk before the task is sent, or a restart can give it out twice. Every recomputation looks new, so losing one early result of a deterministic job redoes all its descendants |
| Assume that tasks are deterministic | Free, and silently wrong for the rest |
| Checksum and basis | Two integers a copy. Results are checksummed anyway. Equal values that pickle differently cost a redo |

A copy proves itself, so nothing is written before a task runs, and locations are never written.

## Clients number their own keys

A key is a random session number and a counter. With keys given out by the scheduler, a client
would wait a round trip before it could name a task as an input. An old or empty state folder would
also give the same numbers to new tasks while workers still held the old results.

The price is that a client can send a key twice. A session that expired before its first
acknowledgement came back, resent its keys, and lost them when the old tasks were forgotten
(simulator seed 8960, a hang). An ended session is now refused.

## Hints cover the last moments

The first design journalled checksums in the background and trusted the basis for the rest. The
wrong guess was that losing 100 ms of journal costs 100 ms of work. If a result from that moment
has already been freed, nobody knows its checksum, so its successor's basis can't be checked, and
the only copy is freed with everything behind it. The harness hit this in seeds 11, 12, 13 and 15.
One redid 234 tasks, and another a chain of 197 from its start.

| Option | Cost |
|---|---|
| Sync before a result's inputs are freed | A disk sync on the path that frees memory |
| Trust a copy whose inputs are unknown | Can mix generations |
| Keep recent (key, checksum, basis) triples outside the journal | One store into a mapped file for each task |

Triples verify themselves in key order, so they need no ordering with the journal. The scheduler's
ring of 32,768 survives `kill -9`, and each worker's last 1,024 survive the scheduler's power loss.
With an old state folder neither may reach far enough back, and those results are recomputed.

## A result is delivered only when it is in hand

Once a user has seen something made from a result, that result can't be redone differently, and the
task fails instead. So the moment of delivery matters in both directions.

- **Too early.** It was first the moment that the scheduler named a holder. If the holders then
  died before the client read from them, the job failed though the user had seen nothing (harness
  seed 167). Now the client fetches, then asks again with a hash of what it has. That is one more
  round trip, for results over 1 KiB only.
- **Too forgetful.** After a restart a client says what it has seen, but it can't say what that was
  made from. A sibling was delivered from a new version of their common input (simulator seed 844).
  Now the final answer waits for the journal, but only if the session holds other keys too, so
  `submit(...).result()` and a single `compute` pay nothing.
- **Too narrow.** When that reminder came after the result had been recomputed differently, only
  the result failed, and its new descendants were delivered (seed 3493).

## Schedulers are fenced by start time

The plan was an epoch above any that a worker reports. Instead each peer lists the schedulers that
it has seen replaced, and one that finds itself listed exits. That needs nothing from the state
folder, which may be old.

At first "replaced" meant "met before another". A worker met the new scheduler, then the old one,
then the new one again, and so ended the successor (harness seed 147). An instance is now its start
time, and both orders must agree. A wrong clock can then fail to fence, but can't fence a successor.

## What else failed in the first design

| Wrong guess | What happened | Now |
|---|---|---|
| A welcome's sequence number is an acknowledgement | It was applied but not on disk. A crash just after a reconnection lost an accepted job (simulator seeds 354, 2232) | Only `Ack` acknowledges |
| Recovery can end when the workers are back | Results of batches that clients were about to resend were freed. One run redid a finished job of 43 tasks (harness seeds 62, 192, 262) | It waits up to 1 s for clients |
| A restarted scheduler knows a result's size | A fetch that ended during recovery was freed with no voucher (harness seeds 163, 351) | The report carries the size, and the simulator forbids any free during recovery |
| A task listed as running still is when recovery ends | It had failed or been given back, and was awaited for ever (seeds 381, 930) | Its end is noted during recovery |
| Learning a missed checksum is enough to keep a task from running again | One that was fired and forgotten was still held, as its end had not been written either, and its copy had been freed (harness seed 7062) | As recovery ends, a checksum ends that hold too |
| A key is enough to ask for a source | A worker fetched an old generation for ever (seeds 1498, 2308) | The checksum goes with it |
| A count protects the copies that a user asked for | New copies on the named workers were dropped as they came, for ever (seeds 32068, 35493) | Nothing is dropped while the order runs |
| Whoever asks for a retirement will give it up | The order had ended, and the only worker stayed closed (seed 37700) | The scheduler gives it up itself |
| A request for a task that is no longer assigned needs no answer | Its outline stayed at the head of the worker's queue for ever (seeds 112335, 115452) | Every `Describe` is answered |
| A worker whose link closes is dead, and so is one that misses a restart | A one-way cut closes a link too. A frozen holder's model failed with `ResultDiverged` as recovery ended | Both are waited for, for 30 s, unless the process is seen to be gone, as for [locks](locks.md). Journalling who was away was left out: it misses a worker that had just joined |
| Calling an unreadable copy lost is enough | It was made again on the same worker. With one of two workers unreadable, a job of 8 chains had not ended after 600 s | That worker gets no work for a while, and the job takes 52 s |
| A full worker should give back its whole queue | Fetching a task's input was what filled it, so it paused, dropped the input and resumed, for ever (seed 31859) | One task is seen through |

The last was first blamed on two `replicate` orders that happened to be running. The first fix for
its neighbour, never to fail a task while some worker seemed to have room, hung in turn (seed
43758), because nothing sent the task to that worker.

Line coverage showed that 400 clean seeds had never given a worker a stale input or made it
unreadable. A quarter of the seeds now have a 1 s timeout, 40 more faults and mostly unstable tasks,
and a test checks that the seeds reach each rare mechanism.

The two checkers found different things. The simulator found the hangs and the mixing, some as rare
as 1 seed in 10,000. It missed the redone work, because under faults it allows any recomputation,
while the harness works out which were needed. It also missed fencing and the timers, which live
outside the state machines.

## The rules in detail

### A scheduler or a client that fails

| Failure | What happens |
|---|---|
| The scheduler stalls or is cut off | Tasks [keep running](../docs/reference/promises.md#leases). It counts nobody as silent while it hears from no one, and no worker while it is behind with its connections |
| One of its [helper processes](link-processes.md) dies, or hangs for 10 s | Another is started. Its workers reconnect, and keep their results and running tasks |
| Its folder is removed or replaced, or can never be written again | It acknowledges nothing more, says why, and exits |
| A second scheduler opens the same folder | The second is refused |
| It has been replaced, and hears from a worker or client that has seen its successor | It exits |
| A request, job or worker triggers a bug in the scheduler | The scheduler exits. If the same one does so again within 60 s of the next start, it is refused from then on, with an error. Such a worker keeps its results, and is let in once it has been restarted. Each scheduler that leads counts for itself |
| A client is cut off | It loses nothing if it reconnects within `client_grace` (60 s), or its own `grace`. For a client in a task or a script, that time does not run while its worker is out of touch and [may still be running it](../docs/reference/promises.md#leases) |

A restarted scheduler waits up to `recovery_wait` (10 s) for the first worker that it knew, and then
up to `worker_timeout` for each next one, until most are back. The rest have until 1.5 s after the
latest. A client that is late back loses nothing, since it is told of results, and its releases take
effect, only once they are recorded.
