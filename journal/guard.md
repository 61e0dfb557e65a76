# A guard behind the gate

The gate ([waiting-for-memory.md](waiting-for-memory.md)) lives inside the task's process. Tasks on a
512 MiB worker reached 1,200 MiB by `preadv`, `writev`, `mmap.resize`, System V memory, a file on a
tmpfs other than `/dev/shm`, blocked signals, and a Go library that took over `SIGURG`. Each could
have had a wrapper, and the next way would have needed another.

All figures are single runs on a virtual machine of 32 cores, with a load of 25 to 85.

## Options

| Option | Outcome |
|---|---|
| A cgroup for each node | Exact, but it needs rights that many users lack, and it kills where we want to wait. Not built |
| A native thread in the worker | It stops when the worker is stopped, so the thread in the task that watched static programs would have had to stay. Not built |
| Timers on each task's CPU clock | 12 to 34 µs a wake-up, and none while tasks sleep. But a kernel with `POSIX_CPU_TIMERS_TASK_WORK` fires them on the way back to user code, so not during the long calls that matter most. Only the wake-up was measured |
| **A process that polls `/proc`** | Chosen. 1.3 MiB a node, and the CPU time below |

The guard is the gate's own library, preloaded into an interpreter that never gets to run, so there
is no second program to build. The worker calls the same survey, which replaced its Python one. The
lookout thread, the wrappers of `exec`, `posix_spawn` and `sigaction`, and the counting of writes went.

Wrappers that cut a long `read` or `write` into pieces stay. `SIGSTOP` takes effect only when a system
call returns, so without them a task that fits would be killed and started again, where now it waits.

## What it costs

We guessed 10 µs a look. A bare wake-up cost 20 µs on a busy core and 60 on an idle one, and a look
at every descriptor 110 more. For 70 nodes at 250 looks a second, wake-ups alone would be 0.35 to 1 core.

| Change | `nightly` |
|---|---|
| A survey every 4 ms of each tree that has run | 185 µs a look, on 6 nodes |
| No survey until the tree has used enough CPU time to fill its unused grant | 134 µs |
| Fewer looks while tasks queue for cores | 330 looks a node in a run of 24 nodes on 4 cores, against 1,430 on 6 nodes with cores to spare. The runs lasted 4.1 and 5.4 s |
| All that, and the root's first descriptors looked at only five times a second | By `perf`, 1.8% of all CPU time on 4 nodes, and 2.6% on 35 nodes that share 4 cores |

A trace of `nightly`, on 16 nodes that shared 2 cores, showed that most system calls listed a task's
descriptors and its threads' children. The first are now listed only when their number is not that
of the process's own, and the second are read with fewer calls. Old and new ran side by side, twice.

| Per cent of a core, for each node | Before | After |
|---|---|---|
| The guard, while other programs keep starting processes | 0.73, 0.76 | 0.65, 0.68 |
| The guard, while none do | 0.57, 0.62 | 0.47, 0.52 |
| An idle worker, which now ticks only for its heartbeat while nothing waits | 0.74, 0.59 | 0.20, 0.23 |

Much of what is left is the wake-up itself. Waking with the kernel's own tick gained nothing that we
could measure. Sleeping for longer while a task has room was not built: it would let many threads
pass their grant by more than they can now. A busy worker still measures itself every 0.1 s.

## What it holds

Each task ran three times on a 256 MiB worker that was full of results, measured from outside every 5 ms.

| Way | Peak in MiB when it takes 600 MiB, and fails | When it takes 150 MiB |
|---|---|---|
| One `preadv` | 251 | Not run |
| `writev`, 1 MiB a call | 254 | 245 |
| One `writev` | 249 | 249; one of the three started again |
| A reserve, with signals blocked | 254 | 247 |
| A program without the gate | 248 | 246 |

## What went wrong

- A fork that is forked twice has a dead parent for a moment. It was taken for a foreign program, and
  its template was charged for all of it, in 1 run of 12.
- What a tree touched between a survey and the stop looked like a system call that can't be stopped,
  and had it killed. A kill now needs 3 MiB of growth after the stop.

## Many threads, and huge pages

`benchmarks/overshoot.py` has threads start together to fill a reserve, on a full 512 MiB node with
32 cores. These are the highest peaks in MiB, of 2 to 14 runs each, at a load of 7 to 55.

| With each change added | 8 threads | 32 threads | 8, with signals blocked | 32, with signals blocked |
|---|---|---|---|---|
| None, in huge pages | 671 | 604 | 623 | 553 |
| Reserves get no huge pages | 505 | 531 | 588 | 614 |
| A tree of many threads is looked at every millisecond | 503 | 572 | 567 | 554 |
| All growth counts while a thread waits, and each thread is sent `SIGSTOP` | 495 | 479 | 518 | 555 |
| Such a tree's margin may be 1/8 of the cap, not 1/32 | Not run | Not run | 507 | 538 |

We expected the quicker looks to be enough. A trace of the guard showed a tree 16 MiB over its limit
and left alone: one thread waited at the gate, and its request made the others' growth pass for
announced. With a request of 384 MiB, a tree held 210 MiB against a limit of 115 or less.

The quicker looks cost the guard 9% of a core while such a task runs or sleeps, against 1.7%. Growth
counts only from the second look of a wait. Otherwise a lone thread could be stopped for what it had
filled before it asked, and so be kept from giving back its free heap.

What remains is the first millisecond or two of a burst. Two cures were not built. Charging each
thread 8 MiB ahead would give most of a small worker to idle pools. Narrowing a task's cores as
memory fills would change the size of its libraries' pools, and so the order of their sums.

## A long call

A raw `read` of 600 MiB passed a cap of 256 in 11 of 70 runs, with ten such tests on four cores. We had guessed that the guard
was short of a core, but a real-time priority had not helped. A trace showed it killing at 252 to 257 MiB, as it was meant to.
The kernel then finished its batch of 8 MiB, which can be 31 huge pages. In the worst runs the guard had been 20 ms late too.

| A bound that the kernel keeps | Why not |
|---|---|
| `RLIMIT_AS` or `RLIMIT_DATA` | They refuse the map, so a task that reserves 4 GiB and uses little would fail |
| Pages without access ahead of the grant, or `userfaultfd` | The call would return short, and the task would go on with a wrong count |
| A seccomp filter that holds long reads for the guard | Exact, but it needs `no_new_privs`, so no task could run `sudo` or mount with FUSE |
| A CPU timer or limit that kills | It fires on the way back to user code |

None of those was built. The guard now keeps its distance from a tree that is in one call, as `reach` in `gate.py` says, unless
less than that is mapped and untouched. The first version told such a call only by growth that the gate had not reported, and
failed 1 run in 240: another thread of the task had reported it, and so made it pass for announced. Now only a stop clears it.

The cost is that such a call into a larger reserve fails within a quarter of the cap, or 128 MiB, and that on a full worker it
is more often started again. One that begins beside a thread that reports all the time is still killed only at the cap.

## Threads that a fork would miss

Go's threads have no names, so they passed for those of OpenBLAS, which starts its own again after a
fork. ADBC's drivers export none of Go's symbols to test for. So the rule was turned round: the gate
names each thread after the library that started it, unless that library is known to survive a fork.
An unknown library now costs sharing, where it used to cost a hang.

## The soak

`benchmarks/soak.py` found that forks stayed charged for about 10 MiB each that they still shared:
page faults had brought the estimate of what was shared to zero, and no survey could raise it from
there. At rest the ledger was 13 to 14% of the cap above what was held, at 8 slots. That fix left 11%,
and the soak's limit is 10%. Templates and holders kept the credit and the grant that they had when
they last forked, 10 to 20 MiB each, and kept it after their end for as long as a fork lived. Shrinking
them after 10 s missed those that had ended. Now an image rests after each fork, and is recounted.

The soak's mix starts few tasks again even in version 0.2 (2 of 4,321), so it is weak evidence on that count.

## What is left

- A file in memory that a task has closed is not counted without a cgroup.
- Two tasks that attach one segment are each charged for it. Charging one would leave it uncharged
  between that task's end and the other's next grant.
- Under 1 GiB a core, many threads of a program [without the gate](counting-page-faults.md) can still
  fill more than the slack between two looks.
- A fork can come to be charged for the 20 to 30 MiB that it still shares with its template. With
  six users on 8 slots and 512 MiB, the ledger was 11 to 16% of the cap above what was held. Letting a
  survey raise an estimate of zero in a process that has forked left 11 to 13%, so that was not kept.
  Most of the excess was 1.5 MiB for each idle fork and 3 to 7 for each image. A holder's idle forks now
  end at rest and images are measured again, which left 8.8%; with that survey too, 8.6 and 11.7%.

## A map that was made during a survey

Shared memory that two children of a pool mapped was still charged twice in about one run in eight. A
new map counts in full until a survey finds that it is a duplicate, and the worker read the total just
after its survey, by when another child could have mapped it. It now asks for what the survey itself
found. The case then held 120 times in a row.

## The rules in detail

### What counts

| In `status` | What it is | Size |
|---|---|---|
| `OVERHEAD` | The worker process, its watchdog, and a safety margin | About 18 MiB, plus 8 MiB or 1/64 of the cap. Each further slot that has a core adds 8 MiB, up to another 1/64. Shared huge pages add 4 MiB for each disk thread |

Results are kept serialised, checksummed and immutable, in shared memory. Those of over 4 pages take
whole pages. Each result also costs 512 bytes of bookkeeping, which stays in memory when the result
is spilled.

A task is charged for its shared memory: any file on a tmpfs, memory file or System V segment that
it has open or mapped for writing.

- Such a file counts once, however often the task and its children map it, at its used or its mapped
  size, whichever is more. Two tasks that attach one segment by name are each charged for it.
- A file that a plugin opened is charged to the plugin's process, apart from what tasks add to it.
- What a task wrote to a tmpfs file that it has closed counts until the file is removed or the task
  ends, as far as that file system has grown. After that, or if a program without the allocation
  hook closed it, it counts only if the worker has a cgroup to itself. Under cgroup v1, a worker
  with its own process ids takes only its container's group for its own.
