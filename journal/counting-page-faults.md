# Count page faults, not time

**The problem.** Memory that no call announces was checked by time: at each thread's tick, and at
[the guard's](guard.md) looks. What fits between two checks grows with the threads, and the slack does
not. 32 threads that blocked their signals [passed a cap of 256 MiB](bugs/simultaneous-threads-pass-the-cap.md)
by up to 65. Quicker looks and wider margins had each only made that rarer.

All figures are from 8 cores of a virtual machine of 32, at a load of 20 to 70, on Linux 7.3.

## Options

| Option | Outcome |
|---|---|
| Reserve 8 MiB for each thread | Idle pools would take a small worker's whole cap. Not built |
| Hold the threads to one core | Tried earlier: the highest of 25 peaks was 248 MiB. Libraries size their pools by their cores, so the order of sums would depend on free memory |
| `userfaultfd`, or reserves without access until they fault | Without privileges neither serves a fault inside a system call, so a `read` into a new buffer would fail. Not built |
| Keep the tick unblocked | The highest of 25 peaks had been 238 with signals left alone. But 32 threads can fill 256 MiB in a tick, so that is luck. On older kernels it would also cut waits short in threads that block signals to prevent that. [Built later](#with-no-counter), for newer kernels |
| `perf_event_open` with `sigtrap`, once for a process | `SIGTRAP` kills a task that resets its handlers, and stops a debugger. Not built |
| **`perf_event_open` for each thread, with a signal every so many faults** | Chosen. It needs no privileges at Linux's default `perf_event_paranoid` of 2 |

The signal arrives on the way back from the fault, so it waits for no other process and interrupts no
system call. It is glibc's own signal 33, which `pthread_sigmask` never blocks and `sigaction` never
replaces, so neither needed a wrapper. Ours passes glibc's own uses on. A counter is kept open by a
map of one page, so it takes no descriptor, and neither a fork nor `closefrom` touches it.

Faults inside a system call are not counted. Pools mostly meet those when they read files, so `read`
and `pread` first touch as much of the buffer as the file will fill.

## What it holds

32 threads with blocked signals took 640 MiB on a node of 256, which was read from outside without pause.

| | Median peak, MiB | Highest | Over the cap |
|---|---|---|---|
| Before | 245 | 277 | 4 of 40, and 290 in an earlier set of 15 |
| After | 235 | 243 | 0 of 40 |

With the guard stopped, 1, 32 or 200 such threads stop within the slack, in a task, a fork or a program.
On a node of 256 MiB that is full of results, `benchmarks/overshoot.py` peaks at 231 with 8 or 32
threads, and at 235 to 242 with one.

## What it costs

Counting costs under 1% of a fault, a signal 17 µs, and opening a counter 56 µs. A first measurement
said 30% for counting alone. It ran the cases one after another, and the machine's load had changed.

| Signal every | 128 KiB | 256 KiB | 1 MiB | 2 MiB |
|---|---|---|---|---|
| Time to fill new pages | +21% | +12% | +5% | +4% |

The first version gave every thread 128 KiB. Most tasks have one thread, so that one now has eight
times as much. These are medians of 21 ratios of CPU time, with the counter turned on and off in turn.

| | Main thread, 256 MiB | Another thread, 256 MiB | Main, 4 GiB | Another, 4 GiB |
|---|---|---|---|---|
| `memset` of a new map | 1.03 | 1.18 | 1.02 | 1.04 |
| 400,000 strings, after a trim | 0.99 | 1.06 | 1.00 | 1.02 |
| NumPy temporaries | 1.01 | 1.02 | 0.98 | 1.01 |

## With no counter

A test of one thread that blocks its signals failed once on starved cores, by 0.3 MiB over the 24 that it allows. That had
two causes. The thread had no tick. And the guard looked up to six times less often because the task *had* queued for a core,
which says nothing of the next 24 ms.

- **The tick now comes as signal 33.** The objection above was to kernels that fire a CPU timer inside a system call. With
  `POSIX_CPU_TIMERS_TASK_WORK` it fires on the way back to user code, so it needs no blocking. Other kernels keep `SIGURG`.
- **The guard sleeps no longer than one thread needs to fill the task's room and the slack.** On a crowded machine it may
  thus look as often as on an idle one.

These are MiB over the limit, as the median and the highest of 15 runs, on four cores beside ten busy loops.

| | Before | After |
|---|---|---|
| One thread, signals blocked | 2.6, 13.1 | 0, 0.8 |
| `writev`, which only the guard sees | 1.7, 7.4 | 0.6, 3.8 |
| A resized map, likewise | 0, 13.3 | 0, 0 |

Many threads are still not held. These are the least and the most of six runs on the same four cores, with a slack of 16 MiB.

| Threads with no counter | 1 | 4 | 32 | 200 |
|---|---|---|---|---|
| Ticks alone | 0 to 5 | 1 to 5 | 2 to 82 | 313 to 388 |
| With the guard | Up to 2 | Up to 16 | Up to 8 | 78 to 167 |

No timer of CPU time can close that. The kernel's tick that finds it expired also takes the core away, and the signal is
raised only when the thread has one again. So the bound is 8 MiB for each *thread*, and fewer cores only slow it.

## Pacing

C threads with blocked signals filled 512 MiB of a reserve on a node of 256, with no counter and no privileges. These are the
peaks in MiB of four to six runs, on four cores of a machine at a load of 20 to 90.

| Option | 32 threads | 200 | 400 |
|---|---|---|---|
| Ticks and the guard | 227 to 280 | 334 to 519 | 417 to 554 |
| The worker narrows their cores to what free memory covers, and the gate hides that | 218 to 254 | 277 to 355 | 251 to 330 |
| **A timer of the wall clock for each thread** | 229 to 241 | 227 to 239 | 228 to 245 |

With one core the guard still had to be on time, and once it was 48 ms late. And each time that it let the tree go on to be
paged, every thread had another turn. Limits on address space or data were not built: they count what is mapped, so they would
refuse the reserves of allocators, Go and Java, which are what needs the bound.

A signal of the wall clock is raised by the interrupt itself. Any thread that gets a core more than a period after its last
look takes it first. So all together fill for one period on each core, with the guard stopped too. The worker sets the period,
from 0.2 to 4 ms, so that this is half of its free memory. It sets none while it has 8 MiB free for each thread, and a new
thread waits until the worker has allowed for it.

- **It costs** a wake-up each period for every thread that waits on a lock or a read. The run with 200 threads took 3 to 4 s,
  against 2 to 3, and that with 400 took 4 to 9 against 3 to 5.
- **Waits.** The timer is off during `sleep`, `poll`, `epoll_wait` and the rest of `waits.c`, and the thread looks as they return. It is also off once it
  has met a socket's timeout, which would otherwise never run out.
- Three threads of a tree pass for the one that the slack covers and its process's own two.

## What is left

- Docker's default profile, and a `perf_event_paranoid` above 2, refuse the counter, and Linux before
  5.13 can't drop it at `exec`. So ticks, pacing, the guard and the room that is cleared for many threads all stay.
- Static programs, and what the kernel fills in other calls, are seen only by time.
- A huge page is one fault. Reserves get none unless the slack covers them.
- Steps stop shrinking at 16 KiB, so several hundred threads could together pass a slack of 8 MiB.
- Each counter locks a page, of which a user has 129 for each core, and then `ulimit -l` in each process.
  A thread past that has no counter.

## The rules in detail

### How far a node can overshoot

Results are reserved in advance. So are `malloc`'s blocks, except for untouched ones that the worker
has no room for. Other memory is noticed only at the next check.

| A thread is stopped by | After it has filled |
|---|---|
| Its count of page faults, however busy the machine is | 1/4096 of the cap, from 128 KiB to 2 MiB. It is less past 32 threads, and up to 1/512 of the cap for a task's main thread |
| Its pace, if it has no count and the worker has under 8 MiB free for it | Half of what is free, between all threads, and at least 0.4 MiB for each core |
| Its tick, which from Linux 5.9 on x86 and 5.16 on arm64 can't be blocked | 8 MiB, at 250 Hz and 2 MiB a millisecond |
| The watchdog alone | 8 or 16 MiB, or 2 MiB if the task is already growing or has many threads |

**The safety margin covers the first row at any cap**, whatever a task does with its signals. The
count needs Linux 5.13, and `perf_event_open` for a process's own threads. That is Linux's default,
but Docker's default profile forbids it, and so does `kernel.perf_event_paranoid` above 2, as on
Debian and Ubuntu. A systemd unit with a
`SystemCallFilter` must allow that call, or set `SystemCallErrorNumber`.

The last two rows apply to programs without the hook, and to memory that the
kernel fills in any call but a `read` or `pread` of a file. The margin covers one such thread for each
512 MiB of the cap, and at least one. A worker with nothing else free can then exceed its cap for
some milliseconds:

- If more such threads than that fill memory at the same moment.
- If a program without the hook, or with raw system calls, takes huge pages, which fill four times
  as fast.
- At any cap, if only the watchdog can stop a task, and it is kept waiting for a core. It asks for a
  priority of -20, which needs privileges, and for short time slices, which need Linux 6.12.
