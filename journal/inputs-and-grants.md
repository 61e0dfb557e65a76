# Inputs and grants in the task process

A task process must give every task pristine inputs, stay inside its allowance, and cost little
next to a 200 µs task. Figures are single runs on a shared 32-core Linux machine with Python 3.11,
numpy 2.4 and glibc 2.36.

## Reading an input

Microseconds to sum an array in the arena, sweeping through 128 MiB of them:

| Size | Copy to the heap | Map it for this task | Window on one lasting map (first use of the pages) |
|---|---|---|---|
| 0.25 MiB | 16 | 44 | 11 (31) |
| 1 MiB | 70 | 129 | 38 (135) |
| 8 MiB | 541 | 996 | 286 (1,012) |
| 32 MiB | 25,843 | 3,602 | 1,053 (3,770) |

The plan was a map for each input, with a cache of hot ones. Below malloc's mmap threshold that
loses to a copy, because every map faults its pages in again. One read-only map of the whole arena
beats both at every size and needs no cache. It also avoids a trap: a page that is mapped twice
counts twice in `RssShmem`.

A shared input is a ctypes window on that map, so Python sees it as writable and a real write
ends the process. All windows of a task come from one object. A weak reference to it tells whether
user code kept a view, and the collector runs only if it is still alive.

## Writing a result

Microseconds for 1 MiB:

| Method | Fresh pages | Reused pages |
|---|---|---|
| `memcpy` into a writable map | 1,268 | 53 |
| The same, with `mprotect` before and after | not measured | 87 |
| `pwrite` | 470 | 102 |

A writable map would let a stray pointer in user code damage stored results, and needs a second
map or `mprotect` for inputs. `pwrite` costs 15 µs more than the protected copy and is far faster
on fresh pages, so results are written with it. The checksum adds 14 µs. Results of 64 MiB or more go
another way: see [large-results.md](large-results.md).

## Hot Python objects

Milliseconds a task:

| Input | Unpickle it | Pickle it again to detect changes | Snapshot check |
|---|---|---|---|
| Dict of 300,000 strings | 92 | 64 | 0.08 |
| List of 300,000 strings | 28 | 38 | 0.2 |
| Dict of 100,000 small lists | 47 | 30 | 15 |

Pickling again saves little or nothing. A snapshot compares members by identity, reads a large
dict's version number, and hashes a large list's or set's table of addresses (walking the list
took 10 ms). Only opaque members, such as arrays, are pickled. The check runs when the value is next
used. Once a task has changed a value, it is unpickled for every task. This has since been
replaced: see [hot-values.md](hot-values.md).

## Backing the allowance

`RLIMIT_DATA` counts reserved space, and libraries reserve far more than they touch:

| After | `VmData`, MiB | `RssAnon`, MiB |
|---|---|---|
| Importing numpy | 49 | 14 |
| One matrix product | 81 | 15 |
| Importing scipy.linalg | 130 | 30 |
| One factorisation | 162 | 30 |

So the limit is lifted while a library is imported, and only the gap that the import opened goes
uncharged. Each OpenBLAS is made to reserve its buffer then. Measuring the whole gap again would
have forgiven a task's own untouched `np.empty`. A user's own modules stay under the limit, since
they may load any amount of data.

Thread stacks are 2 MiB and charged in full. Leaving them in the gap would let a task spend that
space on data once its threads had ended.

What the limit still misses: the part of a BLAS buffer that a task touches is charged only when
the task ends, and other threads are unlimited while one imports.

## Shortages that code hides

A caught `MemoryError` can turn into a wrong answer, so a step is tried again with more if any
allocation failed in it. Three signs are watched: `errno`, the constructors of numpy's and Arrow's
error classes, and a mark on the head of Python's `MemoryError` free list. They missed Zstandard
failing in one of zarr's threads, which raises `RuntimeError`, so C libraries' usual wordings
count too.

Six jobs (Parquet, CSV, string group-by, dask.dataframe, zarr, scikit-learn) ran 499 times under
random first grants of 2 to 60 MiB. 497 gave the right answer. Two Parquet runs crashed with
SIGSEGV, so a crash has to be retried with more memory as well.

## Cost of a task

A trivial task takes 15 µs in a loop, and 59 µs of CPU when the process sleeps on its socket
between tasks. A fresh process holds 9 MiB. A look-up of a 1 MiB part in a 32 MiB table takes
179 µs bare, 377 µs as a task with both inputs shared, and 445 µs with the part copied.

## Wrong guesses

- Python 3.11.7 raised no audit event when a thread started, so `Thread.start` is wrapped.
- Sorting every set would make its bytes repeatable, but would change the order that a single
  machine sees for sets of numbers. Only sets with members that hash by address are sorted.

## The rules in detail

### When memory is reserved

| When | What is reserved | In `core/worker/` |
|---|---|---|
| Before an input is fetched or read back | Its pages in shared memory | `records` |
| As a task starts | What similar tasks have needed | `admission` |
| When the task grows past that | More, once room has been made. The oldest task goes first | `grants`, `reclaiming`, `restarts` |
| When it returns | Pages for the result, unless they were reserved at its start, or else space on disk | `grants` |
