# Readers that wait for storage

## The problem

With storage that answers in 100 ms, a job of small reads ran at Dask's speed, since in both a slot
only waited. The usual cure is many more slots. That also runs many more of the user's functions at
once, and our slots are processes.

## Options

| Option | Outcome |
|---|---|
| Readers as threads of one process | Not built, for [the same reasons as before](loaded-values.md#threads). And a reader is mostly fused with the user's function |
| The client marks tasks that have only Dask's code | Not built. It leaves out every fused task |
| A reader secedes | Not built. `rejoin` does not wait, and the scheduler takes a seceded task for one that may be waiting for others: it leaves it out of shares and pacing, and may find its worker stuck |
| **A reader lends its slot for one wait, and waits to have it back** | Built |

fsspec and zarr each have one function in which a thread waits for their event loop. Once such a wait
has left the process idle for 10 ms, the task's stack is looked at. If it has one of Dask's readers
and only libraries' frames, the worker is told. The scheduler learns only how many more tasks to send.

Waiting to have the slot back brings three dangers, each found on paper:

- The borrower may run for an hour. So a loan is made only while every queued task is of a group whose
  latest task here kept its slot for under 2 s.
- The borrower may need the reader's memory. Loans stop at half of memory. If every running task waits for
  memory all the same, the youngest reader starts again.
- The borrower may wait for the reader's lock or event. A task that has used a client lends nothing.

Tests then showed two flaws. A file's lock [hung the job](bugs/lent-slot-never-comes-back.md), and not
counting blocked tasks [let too many run](bugs/blocked-borrowers-pass-the-slots.md). One rule now covers
those and a borrower that is far longer than its group's others: after 5 s in which no reader has got a
slot, the waiting ones start again, and their groups lend no more on that worker. All is then as if the
borrowers had started first. Letting a reader go on would waste nothing, but would pass the slots.

A new process costs about 0.2 s, so one more loan is allowed for each 0.2 s of waiting so far.

## Results

`benchmarks/remote_reads.py` with 10,000 rows a file: 400 files on a stand-in for S3, two workers of two
slots, four cores of a busy machine. Seconds, one run each:

| | Parquet | CSV | Zarr |
|---|---|---|---|
| dask.distributed | 37.4 | 23.9 | 23.1 |
| The first version | 29.8 | 21.8 | 22.7 |
| Now | 12.6 | 4.3 | 7.8 |

The first version took the frame of `threading.Event.wait` for a user's, so only Arrow's threads lent.
Parquet's times include the first imports.

The simulator's tasks can wait like this too, and it checks that no more run than there are slots.

## Many slots

A process's first S3 client took 14 MiB and 0.26 s under a profiler, over half of it in finding and
parsing botocore's JSON. The template now does that part. 400 reads in a user's own tasks, on 64 slots,
took 12.0 s once before, and 7.3, 9.9 and 10.9 s after. Dask took 9.9. Each process still loads the certificates.

## What gains nothing

A user's own function keeps its slot while it waits, as in `benchmarks.compare slow-storage` (7.0 s
against Dask's 8.6). So do Arrow's own S3 client and mounted file systems.
[Writers came later](object-storage.md#ahead-and-behind).

## The rules in detail

### Loans

Lending covers reads through fsspec or Zarr, and Dask's writers to S3. It does not cover your own
functions, Arrow's own S3 client or mounted file systems. A `once` task, or one that has had an effect,
lends only as it waits for its commit.

Up to 7 tasks can wait for each slot, and at most 24 more than the worker has slots. Each has a
process, so no more start once tasks hold half of the memory, or 70% for a lone slot's first loan.
A slot is lent only while all queued tasks are of kinds that take under 2 s. If no reader gets a slot
back for 5 s, the waiting ones start again, and their kind stops lending.
