# Results of several GB

`real-size` (a 2 GB table, one result of 4.1 GiB) was no faster than Dask. A timeline of its tasks
showed three serial costs: storing a result, sending the table, and a task's first touch of its own
large array. Figures are from a shared 32-core virtual machine, on Linux 7.3.

That machine's host takes free memory back within seconds. A first touch then costs 2.7 s a GiB
instead of 0.05, which is why runs of either system vary by a factor of two. Sixteen threads
together touched about 3.5 GiB a second.

## Storing a result

Seconds for 2 GiB, on memory that the host had not taken back:

| Method | Make pages | Copy | First look-ups by a reader | Give back |
|---|---|---|---|---|
| `pwrite`, one thread | | 1.07 | 0.19 | 0.63 |
| `pwrite`, four threads (it locks the file) | | 1.49 | 0.19 | 0.60 |
| Small pages and `memmove`, four threads | 0.59 | 0.30 | 0.15 | 0.58 |
| Huge pages and `pwrite`, four threads | 0.16 | 0.29 | 0.02 | 0.02 |
| Huge pages and `memmove`, four threads | 0.15 | 0.06 | 0.02 | 0.02 |

We had believed that shared memory could get no huge pages there. `MADV_COLLAPSE` gives them
whatever the default is, to a range that has one page already and is mapped at an aligned address.

Two designs were built:

| Design | From the end of the task to its first reader, 4.1 GiB |
|---|---|
| The worker makes huge pages, and the task calls `pwrite` (`c5f8fe5`) | 3.2 s, one run |
| The task makes them piece by piece on five threads, and frees its array as it goes | 0.35 to 0.55 s |

The second touches almost no new memory, because the arena takes the pages that the array has just
given up. That is done only to an array that owns its data and has no other reference, weak ones
included. The range is writable only while it is filled, so stored results stay safe from user code.

Allocating arrays in the arena would save the copy too. numpy's hook would then call Python for
every array, however small, or need a compiler. It was not built: the copy is now a seventh of the job.

**No two results share a huge page.** The kernel can't split one while direct I/O holds any part
of it, and a punch then frees nothing, which would break the cap. So the worker punches a range's
own share of any huge page at its ends before the range is used. `tests/runtime/test_arena.py`
shows the leak if that step is removed.

**From 64 MiB.** On 16 nodes of 256 MiB, huge pages from 16 MiB left a task's CPU the same (688 to
752 µs against 715 to 750), and the worker's a little higher (322 to 394 against 312 to 328).

## A task's own first touch

`np.concatenate` of 4.1 GiB took 3.6 to 9.0 s, nearly all of it in page faults. A thread in the
task process now looks every 30 ms for a block of 256 MiB or more that is being filled from its
start, and up to seven threads make its pages from the far end. That took 1.3 to 1.9 s, and the
table's worst time fell from 5.9 s to 1.6. Where a first touch is cheap, there is little to gain.

The block is charged already, so the cap is not affected. The price is that an array of which a task
fills only the start becomes wholly resident.

## Sending

Seconds for 2 GiB on loopback, with the sender's and the receiver's CPU:

| Method | Seconds | Sender | Receiver |
|---|---|---|---|
| `write` | 0.81 | 0.78 | 0.38 |
| `sendfile` | 1.34 | 1.19 | 0.66 |
| `write`, two streams in two pairs of processes | 0.39 | 0.74 | 0.39 |

The sender's core is the limit, and one event loop served two receivers. Each large transfer now
gets a thread, in turns of 50 ms. The first peers began work 1.2 to 1.4 s after the table was made,
against 1.8 to 2.2. Several streams for one transfer were not built. Links between machines still encrypt
on the event loop. In three runs of the job, no worker's timer was more than 21 ms late.

## Room for the result

The table, the parts and the result twice over leave about 350 MiB of a 16 GB worker. Once the
task was quick, other tasks were still running when it ended, and the result went straight to disk
in three runs of four: 12.5 to 16.6 s against 4.5 to 9.2. If they had ended, their free heap could
push the table out instead. So a result of over an eighth of the cap first shrinks idle processes,
and waits for tasks that are younger than its trip to the disk would be long.

## What is left

On a second machine the finished design took 9.4, 7.6 and 6.9 s against Dask's 13.5, 12.0 and 9.2,
which misses twice its speed. We did not take a timeline there. The likely cause is that host's cost
of a first touch, which made first runs 1.6 times Dask's speed on the first machine too. Keeping
freed memory to avoid it would take that memory from the machine's other users. In one of the three
runs a worker fetched the table twice.

## Hashing while copying

Storing results took a fifth of the task processes' samples in `anomalies`, and a tenth in `sessions`.
Each piece of 32 MiB was hashed and then copied, and so read from memory twice. Milliseconds of CPU
for both, in two runs on a busy machine:

| Hashed and then copied at a time | 32 MiB | 2 MiB | **512 KiB** | 128 KiB |
|---|---|---|---|---|
| | 8.2, 8.2 | 6.7, 6.9 | 5.7, 4.9 | 6.2, 5.8 |

Storing 30 MiB in pages that exist went from 6.7 to 8.4 ms down to 3.4 to 5.7, in three runs. A result
that is large enough for helper threads is still hashed by one thread while the others copy.

## Small tasks

Of a `nightly` task's CPU in the task process, about 60% is its own code, 6% writing the result,
5% copying the input and 3% fingerprinting the carried value. The worker's profile is flat.

- **Waiting in `poll`.** A blocked `read` on a Unix socket is also woken when the peer takes what was
  sent. Without that, a task cost 688 to 752 µs against 733 to 779, and one tiny task's median was
  2.22 ms against 2.32, on clusters that took turns.
- **Not fingerprinting quickly made arrays** (`b8c8520`) saved about 50 µs a task. But a shortage then
  runs a chain's earlier tasks twice, and the fault harness reported that, so it was taken out.

With 52 nodes on 26 cores, `nightly --keep-mib 96` spent 36% of the nodes' CPU in numpy's own loops
and 26% in worker processes. The same functions in a bare loop took a quarter of the cluster's CPU.
Most of the rest is interpreter time with caches emptied by each task's megabytes. Gathering
reports for 15 ms instead of 3 saved about 4%, and would delay small jobs. Sending a process its
next task before the last has ended might save a fifth. It was not built, because a second
reservation that can't be taken back would undo the rule that keeps admission free of deadlock.

## Wrong guesses

- `sendfile` would spare the sender a copy. It cost both ends more.
- Keeping 64 MiB blocks in the heap would spare tasks the zeroing. Their time stayed at 45 ms.
