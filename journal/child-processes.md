# Holding a task's child processes to the cap

Superseded by [waiting-for-memory.md](waiting-for-memory.md) and [guard.md](guard.md).

`RLIMIT_DATA` limits one process. Tasks that fork, spawn or map shared memory were run on a full
256 MiB worker, measured from outside every few milliseconds on a heavily loaded 32-core machine.

| Case | At first | Now |
|---|---|---|
| A fork of a process holding 70 MiB | node at 282 MiB | 229 MiB: room for the copy is granted first |
| A child that needs 120 MiB | `MemoryError` in the child, and a different answer | retried with more; right |
| 300 MiB written to a memory file | 526 MiB | the task fails, naming the cap; 229 MiB |
| Five tasks that each keep a 60 MiB shared map | 334 MiB and rising | 229 MiB: the process is replaced |
| An ended task's named segment | 121 to 189 MiB left in `/dev/shm` for each try | removed by its tracker |
| Six children filling memory at once, 20 runs | over the cap in 7, by up to 64 MiB | at most 241 MiB |

Children used to inherit the task's limit. That bounded nothing, since each got all of it, and a
child can't ask for more: its failure reached the task as an ordinary error or exit code. So
children now have no limit, and the watchdog ends the task, which is then retried with more.

That caused the last row: a fixed margin of 24 MiB suits one process filling pages, not six. The
margin now grows with the number of children, up to half of the task's grant.

The watchdog is a race, not a guarantee: a worker that is kept off the processor for long enough
loses it. Files that a task writes to `/dev/shm` and closes are not counted at all.
