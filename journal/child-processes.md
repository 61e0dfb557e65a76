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

## The rules in detail

### Programs that a task starts

A task's programs are killed when the task's process or its worker ends, even if they have a session of their
own. The worker recognises them by their limit on file locks (`ulimit -x`), which Linux does not
enforce. If a worker and its watchdog are both killed, a program survives if, in the last second, it
left its process group without the hook, or then closed all its descriptors. No later worker looks
for it. systemd, Slurm or a container ends it with the rest of the worker's cgroup.

They get [the allocation hook](../docs/reference/memory.md#how-the-cap-is-enforced) through `LD_PRELOAD`. If
Slackwater's path has a space or a colon, that goes through the worker's `/proc` entry, which a
program with its own `/proc` can't open. The watchdog covers any program without the hook. Unset
`LD_PRELOAD` for one that was built with AddressSanitizer, which refuses other preloaded libraries.
