# Whole reads and writes under the gate's signals

Six scripts got short writes, torn appends or wrong memory from paging, and two of them from tasks
that were never paged. The rule is now: a wrapped call keeps the kernel's contract, or fails the task.
The code is `system/native/gate/transfers.c`.

## Short counts

A signal ends a blocked write that has moved some bytes, and so does `SIGSTOP`.

| Option | Verdict |
|---|---|
| Block our signals during the call, as `waits.c` does | Parking must reach every thread, and nothing blocks `SIGSTOP` |
| Always go on after a short count | The task's own `SIGALRM` would no longer end a write to a reader that is stuck |
| Wrap `sigaction`, to see the task's handlers run | Exact, but it puts a trampoline under every runtime's handlers |
| **Go on if one of ours came during the call** | Each thread counts our handlers, and the guard counts its resumptions. Two loads a call |

The guard counts as it resumes, and not as it stops: a call could otherwise begin between the count
and the signal. If a signal of the task's and one of ours come in the same call, the call goes on.
That is as if the task's had come just before the call, which it always can.

The first version counted ticks of CPU time too. Those come as any long call returns and cut nothing,
so in plain tasks an alarm no longer ended a `sendall`, and the further call took a socket's one
`ECONNRESET`. They are not counted now, and such an error is returned in place of the count. A call on a
socket with a timeout is not restarted by the kernel, so the gate makes it again. Nor does a tick count if
the kernel restarts its call, which the saved program counter shows: an alarm seconds later passed for ours.

A read with `MSG_WAITALL` is owed all its bytes too, and is treated alike. A
plain read of a pipe or socket promises only what has come, so it is never continued. Reading in
pieces had broken that the other way, by waiting for a second piece.

## Appends

Long writes are made in pieces, since neither a tick nor the guard can hold up a system call. But the
kernel keeps an append whole. So the gate first waits for room for all of it, and makes one call.

A paged task may append more than its window, which no single call can read within the cap.

- Reserving the range with one append of zeros, and filling it in, needs a second descriptor without
  `O_APPEND`. Closing that would drop the process's `fcntl` locks on the file, which is just how careful
  appenders exclude each other.
- A lock of our own would not exclude writers that are not tasks.
- Refusing would fail every lone writer of a large buffer, which is the usual case.

So such an append still goes in pieces, and the file's size is checked after each. If another's
bytes have come between, the task fails and says so.

## A damaged page file

Spilled results and spools are read by our code, which checks them. Pages are read by the kernel in a
fault, and those of a shared map are written back by it at any time, so a checksum has no moment to be taken or compared.

- Summing each 2 MiB as it is dropped, and checking when the task ends, misses a piece that was read
  back and then changed. Those are the ones that matter.
- `PROT_NONE` and a handler would see each first touch, but system calls would then fail with `EFAULT`.
- `userfaultfd` sees both, but Docker's default refuses it.

- **A private map.** A write then copies its page, and the cache keeps what was read. So it can be
  checked later: before any of it is dropped or punched out, and as the task ends, before its result counts.

The last was built in `a8a50763`, and undone. There each page has a sum of 64 bits, in the file itself, so forks can check what
they share. The kernel no longer writes anything back: changed pages go through a buffer of 2 MiB, and are summed
there, because the kernel may write to a thread's storage at any time.

A page that is changed now takes memory twice, and a fault of its own. These are seconds at three times a cap of
256 MiB, from single runs of `benchmarks/paging.py`, side by side on four busy cores.

| | New arrays | In place | Python's strings | Two forks | Eight threads |
|---|---|---|---|---|---|
| A shared map, with no sums | 3.9 | 9.8 | 11.7 | 10.8 | 3.3 |
| A private map, with sums | 7.3 | 24.9 | 18.0 | 12.2 | 7.7 |

Worse, a table that is written at random needs twice its size to stay in memory. A group-by of 8 million keys on a worker of
384 MiB moved over 6 GB each way with no end in 100 s, in three runs of three, and in another it failed for thrashing. Forks in
a row took 2.6 times as long. A next attempt should copy each written unit whole and drop its cached original, before it
pages anything out. It must then count the cache through a map of its own, as `mincore` counts the copies too.

A spill folder on a file system with checksums turns the damage into `SIGBUS`, and the task then moves to another worker.
