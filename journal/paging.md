# Paging a task's own memory

Of 38 jobs from public reports, 15 ended in `TaskMemoryError`, as one task outgrew its worker. Dataframe
work can often be cut into batches. A user's own function can't, and one that has written a file can't
even be started again elsewhere. So the last resort had to begin while the task runs, need no privileges,
and keep the cap, with the cached pages of its file counted.

Figures are single runs on four cores of a shared virtual machine, with Linux 7.3 and ext4, at a load of
30 to 80 on its 32 cores, unless they say otherwise.

## Options

The commit "Compare three ways to bring paged memory back" reads 512 MiB in order, three times, with no
capabilities. It also passes a paged-out buffer to `write`.

| Way | MiB/s | The system call | Also |
|---|---|---|---|
| `userfaultfd` | 330 to 382 | `EFAULT`: the kernel's own faults need a privilege | Docker forbids it |
| Page protection, and a handler of `SIGSEGV` | 433 to 893 | `EFAULT` | Its bound is exact |
| **A mapped file, 2 MiB a fault** | 519 to 942 | Works | Its bound needs watching |
| The same, 4 KiB a fault | 4 to 6, and 48 on idle cores | Works | |

Page protection would need a wrapper for every call that takes a pointer, and could never page Python's
objects, since a path or a lock may be in any of them. With a mapped file the kernel keeps the bytes right,
and a mistake of ours costs only cached pages. So that was chosen.

An earlier prototype put new blocks of 1 MiB or more in a mapped file, and passed its bound by up to
2.4 times. It left the kernel's read-ahead on, which is 8 MiB there and causes no fault. With `MADV_RANDOM` and
`MADV_HUGEPAGE` together, 256 MiB came in 129 faults and not a page more.

## The design

- **Move what exists, and wrap no allocator.** When the window is full, every private page that has been
  written is put in the file with direct I/O, and the file is mapped over it. So the switch needs no
  restart, it covers jemalloc and Python's arenas alike, and a first touch stays as quick as ever.
- **Hold the other threads still meanwhile.** [An earlier try](bugs/growing-task-repeats-side-effects.md)
  gave wrong answers because a task can block signals. It can't block glibc's signal 33, which the gate
  has since taken for its count of faults.
- **Drop everything each time.** No page's age is kept. What is hot comes back in a few large faults.
  An order of eviction was not built: none helps repeated passes, and none saves random access.
- **No table.** An address has a fixed offset in a sparse file, and `/proc/self/maps` says what is there.
  Freed memory is a gap, which is punched out before it is written.
- **A fork freezes the file.** Both sides map it privately, and write what they change to new files.

Three things differ for a file's map, and are wrapped: `mremap` would grow into a neighbour's offsets,
`MADV_DONTNEED` would not give zeros, and one long `read` or `write` would outrun the ticks.

## Wrong guesses

| We believed | What happened |
|---|---|
| Major faults times 2 MiB bound what is cached | The worker reached 1,192 MiB of 512. A fault that a tick interrupts is finished as a minor one. Now the most of three cheap figures only triggers a count by `mincore` |
| Signal 33 could nest | Ten were queued during one long call, and overflowed the alternate stack |
| The guard need never stop a paged task, only kill it | A raw `read` reached 378 MiB of 256, and a file in memory 261. It now stops it as any other, and lets it go on once it is seen to have stopped |
| Writing a piece out costs no memory | Direct I/O copies pages that a fork shares. Three processes took 50 MiB so, and were killed |
| A fork's cached pages end with it | Those of a frozen file stay: 321 MiB of 320. A relative now counts them |
| Ticks by the clock harm no sleeper | A socket's timeout never ran out. A thread that sleeps goes back to ticks of CPU time |
| A fork's streams show as its parent's do | Only the task's own process counts them, so two forks that read in order seemed to thrash, and failed. Faults now stay large while children page |
| Every `io_uring` is a danger | Each task with a client has one, from uvloop |

## Telling thrashing from work

A walk down columns has a place in each row. Huge pages for all rows don't fit, and single pages are slow.
The kernel offers no size between, so a thread reads each page's neighbours. At three times a cap of 384 MiB:

| | With ample memory | Single pages | A span guessed from 256 KiB down | A span from the streams seen with single pages |
|---|---|---|---|---|
| `np.quantile` along rows | 4 s | 96 s | No end in 137 s | 48 s, at twice the load |

The guess failed because spans as wide as a row joined 3,072 streams into 25, which then seemed to have room.

CPU time alone is a poor sign. Adding up 2 MiB takes 100 µs, and a tick's own cost is a third of that. So
little work only starts a trial of single pages, and a task fails only if those show no streams. Sweeps
that use a few bytes of each page look like streams, so their number is bounded too. A polars `group_by` of 1,000
keys over 480 MB seems to sweep once for each key, at 3 to 20% of a core. Only its thousands of streams
[tell it from passes in order](bugs/paged-task-crawls-and-does-not-fail.md).

## Another worker first

The worker decides, from the most that any other could give, which comes with each task. So a cluster of
like workers loses no run. Siblings are not placed differently: a small worker hands each back unbegun,
which costs a round trip and left placement alone. With five workers of 256 MiB and one of 2 GiB, 90 tasks
that log and then take 600 MiB all finish, where nearly all failed.

## What it costs

`benchmarks/paging.py` times each kind of task with ample memory, and then paged. These are at four times the
cap, on a disk that others were using too. The ranges are over two to four runs, with caps of 384 and 512 MiB.

| Task | Times as long, paged | Peak, of the cap |
|---|---|---|
| Three passes that each make an array | 1.5 to 6.9 | 90% |
| The same at ten times the cap | 2.6, 2.7 | 90% |
| Three passes in place | 5.9 to 9.5 | 91% |
| Eight threads | 2.2, 3.6 | 88% |
| Python's strings | 1.3, 2.2 | 97% |
| A growing `bytearray` | 1.8, 13.9 | 91% |
| Writing and reading a file | 1.1, 7.6 | 90% |
| Arrow's text; polars; a pandas `groupby` | 1.4 to 2.0; 3.5 to 4.5; 2.3 to 2.8 | 91% |
| Two forks that read while their parent writes | 6 to 16 | 93% |
| A sort, one run | 1.4 | 89% |
| Random look-ups | Fails after 26 s | 90% |

The aim for work in order was five times. Passes in place miss it: they move seven times their size through
a disk of about 1 GiB/s, which alone takes longer than that.

Tasks that fit showed no change beyond the noise: in three alternate runs of `benchmarks.worker_cost ones`, a task
cost its process 208, 262 and 183 µs before, and 208, 241 and 308 after.

## The bytes that move

A function that reads 67 Parquet files, joins them and multiplies columns (`benchmarks.oversize`, four times a cap
of 512 MiB) took 14 times as long paged. We put that down to the disk and the task taking turns. That was wrong:
`/proc/PID/io` showed ten times the traffic that the work needs, and it grew with the square of the size.

**The roofline.** The task must write the files' rows (2.1 GB), their concatenation (1.3) and seven products (up to 0.9), and read
back 1.3 and 1.9: about 7.5 GB. `dd` with direct I/O wrote 460 to 630 MB/s here and read 630 to 810. Four readers at once got 480
in all, so a deeper queue gains nothing. The disk alone so takes about 12 s, which is four times the 2.9 s of the work.

| Each change in turn, one run at a load of 50 | GB read | GB written | Seconds |
|---|---|---|---|
| Before | 24.4 | 20.2 | 78 |
| Large blocks get maps of their own | 7.2 | 6.7 | 23 |
| A small heap stays in memory | 5.7 | 5.5 | 33, while the disk was busier |

- **The heap mixed the living and the dead.** A freed block was written out, and read back to be overwritten. Small objects
  settled in the gaps, and malloc's walk of its lists then moved 2 MiB each way for each. So a paged process lowers
  its threshold for maps to 1/1,024 of the cap. What it frees is then a hole in the file.
- **"Drop everything" dropped the interpreter,** whose objects came straight back, and were dirtied by their reference counts. The
  heap now stays while it takes under half of the window, but for every eighth turn.
- **An input that the task had copied still counted as wanted.** With 157 MiB of those, a window was 191 MiB in place of 328.

Overlap was not built. At best it hides the computing, which is 2.9 s of about 20. The kernel's read-ahead is sized by the
device, and would need the cap's bound proved again. A thread of ours can't see how far the task has read.

## What is left

- Writing out and computing do not overlap, and nor do reading and computing.
- A task whose memory in use is a little over its window moves all of it at each turn.
- A stored input is read whole into the task's memory, and so written out again, though one column may be wanted. That takes
  7 to 10 s a GiB on a busy machine, in each task. It is [an open bug](bugs/stored-partition-is-paged-by-every-task.md).
  Mapping the spill file would leave only the checksum's pass, but the gate would have to count its pages.
- A walk down columns waits for one fault in each span of each row, and a task's children get no spans.
- A single block that is larger than the machine's memory is refused by the kernel's overcommit rule.
- Only Linux 7.3 was tried, on ext4 and on an overlay over it. No test has a real GPU.

## The rules in detail

### Windows and failures

The task gets a *window*: 15/16 of what the worker has for tasks, less what others are using. Paged
tasks on one worker share that equally. Whenever the window is full, the task's threads are held
still, what they have changed is written out, and all of it is dropped, but for a small heap. The kernel then reads back
what is used, 2 MiB at a time. While most of that is wasted, as in a walk down an array's columns, it
reads single pages, and a thread adds as many of their neighbours as there is room for.

| Also | What happens |
|---|---|
| Inputs that take over 7/8 of the worker's room together | They go to the disk one by one, from other workers or the [store](../docs/guides/store.md), and the task reads them from there |
| Tasks that can't start again, and hold memory that each other needs | One is paged, with what the others leave. So is a parent that waits for its children |
| A paged process forks | Both read the same file. Each writes what it then changes to a new one |
| The task ends | Its process is replaced, unless it keeps a result or a plugin that must stay |

| A paged task fails if | Which is noticed |
|---|---|
| It looks up random places in far more than its window, and computes for under 15 µs for each | After 20 s of that with the worker to itself, and once that is half of its time |
| It sweeps its memory 20 times, and computes for under 30 µs a MiB, so that it can't be using most of it | The same |
| It sweeps its memory 100 times, and computes for under a twentieth of that time | The same |
| It sweeps its memory 20 times in 64 or more streams, and computes for under a seventh of that time | After 100 s, and once that is half of its time |
| The disk has less free space than the cap, or `spill_limit` is reached | Within a window |
| It passes 32 times the cap, and there is no `spill_limit` | The same. So a task that never stops growing can't fill the disk |
| What can't be paged is too much: shared memory, files in memory, and programs without the hook | Within 2 s |
| It has mapped a device or a ring of the kernel's, as for a GPU, RDMA or `io_uring` | At once. Those could write to pages that have been moved |

Each running thread of a paged task is interrupted every millisecond, and leaves 10 MiB of the window free for
what it can take meanwhile, up to half of the window in all. Holding a thread still cuts short a C
library's `sleep` or `poll`, as any signal does. Python's own waits are not affected. Set-up is never
paged. A kernel that has no huge pages for files reads back only single pages, which is far slower.
