# How the fault harness judges standbys, locks and exchanges

## The problem

The harness judged one scheduler through proxies that decode every message. Standbys, locks and
exchanges each defeat that: links to etcd and between machines are not ours to decode, a lock is
held in a process and not on a wire, and a request for an exchange's sections names no sender.

## Choices

| Promise | Options | Chosen, and why |
|---|---|---|
| A replaced leader acknowledges nothing | The ordinary clients' histories; or a witness at each scheduler | Witnesses. Ordinary clients all leave a deposed leader together, so they never ask both would-be leaders at once |
| Takeovers under partitions | Proxies in front of etcd; or a network namespace a machine | Namespaces. Each scheduler has its member of etcd beside it, as the docs advise, and a cut takes both |
| A lock is never held twice | Holders write the times at which they held it; or each also takes a kernel lock | The kernel's. A killed holder writes no end, and a frozen one must still count |
| Two-hop exchanges | More than 64 workers; or the planner's thresholds lowered in the client | Lowered, in half of the runs. A run then still takes 2 or 3 cores |

## What it found

| Seeds | Fault in the system |
|---|---|
| 51 | After a start with the wrong state folder, any shortage of memory deleted every kept copy, to win 512 bytes of bookkeeping from each |
| 45, 2,000,001, 4,000,008 | Every task on a worker waited for memory, and none was started again |
| Nearly half of 24 with a cut of the leader's incoming packets | The deaf leader gave up on its standbys and moved etcd's mark alone, so none could lead |
| 4,000,034 | A leader that got SIGTERM did the same as it closed its links |
| 156 of 262, where `PYTHONPYCACHEPREFIX` was set | A task ran the bytecode of an earlier upload of the same size |
| 4,000,037 | A deposed leader refused, for good, a token that its successor had issued |
| 3,000,897 | `get_dataset` lost a race with a replacement of the name |
| 4,000,046 | A process was used again after its task had been stopped in mid-import |
| 129 | `retire` succeeded for a worker that had been lost before it was drained |

## Checks that had become weaker than their promises

Each had been widened to pass a run that was in fact right. The exception now has the narrowest form
that the record can prove, and `tests/faults/test_checks.py` plants a fault on either side of it.

| Check | It excused | It now needs |
|---|---|---|
| A missing name | Any name, after any old folder | That a read at the moment of the copy could have found nothing |
| The last copy | Everything made after the copy, and all made from that, for the whole run | A copy from before the restart, not yet used or made again, whose holder was told to keep it if a name has changed |
| A second start | All of them, after one warning anywhere | A warning for each, with that task's key |
| A result that can't be made again | Its loss after any fault; it was read only once all workers were back | As many kills as copies, or 30 s of absence |

The memory audit rested for ten times as long as each exact reading took, even when the quick count,
in which forks' shared pages count many times, was over the cap. It now rests only under the cap,
and stops a node that seems over. The spikes seen, of 50 that `benchmarks/audit_spikes.py` plants:

| The audit | Held for 30 ms | For 100 ms |
|---|---|---|
| Rests, and reads once | 9 | 32 |
| Rests, and reads twice | 5 | 8 |
| Rests only under the cap, and stops the node | 30 | 50 |

## Wrong guesses

- The missing takeovers were first blamed on etcd's elections without pre-vote. With it, 9 of the
  same 24 seeds still failed. The standbys' logs had named the cause all along.
- A witness took the acknowledgement of its greeting for that of its first write, and stayed one
  behind. That looked like a lost write at every takeover that caught it in mid-step.
- Two clients that hung together were deadlocked in Python 3.11's `cached_property`, inside Dask's
  optimiser, and had sent nothing.
- On slow machines 6 of 24 large seeds seemed 3% to 11% over their cap. The audit read each heap
  and then the store, so a result that moved between the two reads counted twice. A sampler with
  quicker reads, every 3 ms, saw no excess in 16 such seeds there. It did see one when told a cap
  10% lower, and a frozen node then held at most 98% of the real cap.
- Reading every part twice was the wrong cure. It doubled the cost of a reading, and so the rest
  that followed each one, in which no sample was taken.

## Findings that are still open

| Seed | What was seen | How often |
|---|---|---|
| 51, at `e913567` | A node held 167.5 MiB of 160. Its task process had 70 MiB of its own and 77 shared | Once in three sweeps of 200 seeds |
| 11 | One reading of 275 MiB of 128 | Once, before those sweeps |

Neither has a known cause, and either may be a real breach of the cap.
