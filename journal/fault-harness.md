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

## Two readings over the cap

Seed 51 once read 167.5 MiB of 160, and seed 11 once 275 of 128. A sampler that printed each part
of the sum found the like within seconds of `nightly` jobs: 166.1 MiB with the node stopped, of
which 142.9 existed. A task process had 62 MiB of shared memory mapped, in an arena of 39.

It reads the arena through one lasting map, and wrote large results and loaded hot values through a
second. Space that it had read before then counted twice in `RssShmem`, which the audit takes as a
floor for shared memory. That needs a sample in the 20 ms for which the 32 MiB table is stored.

| Option | Outcome |
|---|---|
| Have the audit use `Pss_Shmem` | Exact, but every other monitor that adds up RSS would still see the node over its cap |
| Drop the range from the lasting map first | The next read faults it in again: 0.6 to 1 ms more for a result of 4 or 8 MiB, which took 0.9 or 1.7. Kept for hot values, where it happens once |
| **Unmap each 2 MiB as it is written** | 5% more to store and read a result. At most 2 MiB a thread counts twice |

The audit is unchanged. Seed 51's own record was not kept, so its cause is inferred: its sizes fit.
Seed 11's record has the first excess just as that node stored the table. But a second map can't
add 150 MiB. The figure was the peak of one process id, which that day's audit went on reading for
34 s after the worker was killed, on a machine that soon used ids again. That can't be proved.

We also looked for a real excess, comparing the ledger with the kernel after every step of each
worker, in 12 seeds on 4 cores and two clusters on 2. No arena and no worker process passed its
charge by 1 MiB. Task processes passed their grants by at most 3.3 MiB, inside the slack of 8.

## Second starts and stalls in calm runs

| Seen | Cause | Cure |
|---|---|---|
| Seed 2,000,000 logged two stalls, one of a pause that had lasted 1 ms | A wait for other tasks ran the stall's clock | It runs only in a pause, or while a task waits and a write is under way |
| The same seed, in 1 of 3 runs after that, logged that tasks were using a worker's memory | A true stall: a first wave of 32 tasks filled it for over 2 s. No operator can act on that | It is kept among the decisions as `busy`, with no warning. A change of a stall's reason is now logged, so a disk that then fails is not missed |
| Tasks started again on small nodes, after another client's `collection` job | `dask.array` left 50 MiB in their process, and their own need was unknown or guessed too low | Such a process is replaced first, unless room is left to spare |
| The same on two slots | The import was thought to be 15 MiB, so it was shared, or another task started beside it | Its size is 35 MiB, and a task is expected to grow by what it begins to import |

In a mix made to provoke them, 6 of 8 calm seeds had such second starts. Replacing processes left 2
of 20 seeds, all with two slots; the true size left 1; and expecting the import left none.

## Sick machines

| Fault | Options | Chosen, and why |
|---|---|---|
| A slow disk | A cgroup; a file system in user space; a mock | A mock around direct I/O, as it needs no rights. One clock in a file makes a machine's workers share the rate |
| A slow link | Delay for each connection; one queue each way for the machine | One queue, so heartbeats wait behind results, as they did when workers were lost on a real slow link |
| Little CPU | Stopping and waking its processes; one core shared with programs that spin | The core. The guard, the audit and `freeze` all use `SIGSTOP`, and would have undone each other |

With a slow disk, seed 3 broke `needless-run` in about one run of twelve. The scheduler had remade
results that were stranded on that disk, as the docs say it may. The first exception, for any spilled
result on a machine whose disk had been made slow, was too wide: it had no thresholds and no end, and
runs with a slow disk skipped `redone` altogether. It was also too narrow, as it left out exchanges.
`faults/stranded.py` now follows both documented rules from the wire, and `redone` allows only what
follows from them. In seed 8005005 that was 34 results, and 136 tasks in all. With the scheduler's
thresholds lowered to 2 times and 0.01 s, three of four seeds with a slow disk fail both checks.

Runs with no wire at first allowed a second run only on another machine, and seed 8007701 broke that. The
check was wrong: beside a slow disk the new copy is in memory, and nothing promises another machine. But
dropping the clause also excused a task that was cut short and started again on the sick machine. The
check now asks that the first run had finished, and for the documented wait where little is on the disk.
The wire's check had excused small results, which are never made again for this.

The scheduler was looser than the docs too. It remade a result's inputs from any slow machine, even from
memory behind a slow link that held up no exchange. Limiting that changed no figure of the five
scenarios of `benchmarks.placement` that have a slow disk or link.
