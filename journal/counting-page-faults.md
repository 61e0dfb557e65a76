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
| Keep the tick unblocked | The highest of 25 peaks had been 238 with signals left alone. But 32 threads can fill 256 MiB in a tick, so that is luck. On older kernels it would also cut waits short in threads that block signals to prevent that. Not built |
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

## What is left

- Docker's default profile, and a `perf_event_paranoid` above 2, refuse the counter, and Linux before
  5.13 can't drop it at `exec`. The table shows no other way to be told of a fault, so ticks, the guard
  and the room that is cleared for many threads all stay.
- Static programs, and what the kernel fills in other calls, are seen only by time.
- A huge page is one fault. Reserves get none unless the slack covers them.
- Steps stop shrinking at 16 KiB, so several hundred threads could together pass a slack of 8 MiB.
- Each counter locks a page, of which a user has 129 for each core, and then `ulimit -l` in each process.
  A thread past that has no counter.
