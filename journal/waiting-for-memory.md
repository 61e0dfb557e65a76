# A task waits for memory

The first design held the cap with `RLIMIT_DATA`, guessed from the wreckage that an allocation had
been refused, and started the task again. Side effects were repeated (8 rows for 4 partitions),
DuckDB and polars failed on work that fitted, and children, imports and shared memory passed the
cap. [inputs-and-grants.md](inputs-and-grants.md) and [child-processes.md](child-processes.md)
describe that design. Now an allocation is held while the worker makes room.

## A preloaded library, or a seccomp filter

The filter (`5621eb7`) holds `brk`, `mremap` and writable maps until the worker answers. Times are
the median of three with room for everything, on a busy 32-core machine. Sizes are what each job
came to hold when it was allowed 200 MiB and nobody raised that.

| Job | No gate | Preloaded | Seccomp | Held calls | Preloaded, MiB | Seccomp, MiB |
|---|---|---|---|---|---|---|
| 4 million small objects | 0.71 s | 0.67 | 0.76 | 384 | 192 | 192 |
| NumPy temporaries | 0.09 | 0.07 | 0.10 | 56 | 156 | 156 |
| A pandas group-by on text | 2.17 | 1.83 | 2.04 | 653 | 84 | 405 |
| A polars sort | 1.17 | 1.23 | 1.14 | 240 | 188 | 493 |
| Filling part of a 16 GiB reserve | 0.29 | 0.33 | 0.30 | 1 | 202 | 513 |
| A fork that writes to its pages | 0.34 | 0.34 | 0.35 | 2 | 199 | 314 |
| Writing a file in memory | 0.20 | 0.22 | 0.21 | 1 | 198 | 514 |

Neither costs time that the noise lets us see. But allocators reserve once and touch later, with no
call, so the filter held only two of the seven jobs. Refusing reserves instead is what made the
first design fail. The library also has a timer on each thread's CPU time, which sees such pages.
So the library was kept, although it needs a compiler and is about 800 lines, twice what we hoped.

## Who grows first

Tasks of unknown size grow at one pace, fill memory together, and then one must start again. With
four 600 MiB reads on a 2 GiB worker that happened in most runs. A younger task now leaves each
older one that is still growing a third of its growth so far. By arithmetic, the oldest of four can
then reach 1.3 times an equal share, and the oldest of 32 about 2.4 times. Room for doubling would
hold back tasks that do fit together. The rule lapses once the older task has stopped growing for as
long as it grew, so two long tasks still run side by side.

## What was checked

pandas, Arrow, polars, DuckDB, numba, scikit-learn and zarr run beside a full store on 1 and 8 slots
in `tests/cluster/test_libraries.py`. torch and JAX were run the same way once: 4 tasks on 1 GiB and
16 on 4 GiB each started once and were right, and the nodes peaked at 1,000 and 3,958 MiB.

`nightly` on 64 nodes took 18.5, 17.1 and 17.4 s against the first design's 23.5, 18.3 and 16.1, in
turns on a quiet machine. One task's latency rose from 1.19 to 1.51 ms, which misses the aim of 5%.
About a quarter of the added CPU is the worker's, spread thinly; half is the scheduler's.

## What went wrong

- **A fork waited for its parent's memory.** For a moment it counts on its parent's page. If memory
  was full it waited there, while the worker waited for it to start and free its predecessor's.
- **A task passed its limit by up to 60 MiB for one tick**, once its heap was kept warm
  ([idle-slots.md](idle-slots.md)). Sampling from outside hid that in the slack. Logging it inside
  the library found four causes: `mincore` counts the shared page of zeros as present; `malloc`'s
  own write makes a huge page; a trim looked like an allocation, or cancelled one; and the worker
  could subtract a trim from the process's next report.

## What is left

What set-up frees stays charged while older forks hold it, but only if the parent's size shows it:
set-up that frees memory and then allocates as much again is missed until those forks end. A task that rewrites an input of over half the cap starts again,
because the stored copy and its own don't fit together.
