# A spill disk that is full, fails or hangs

## The problem

Only the spill file had a plan for a sick disk. Independent tests found seven other writes that did
not, and the first four were fixed one at a time. These are all that the folder has:

| Write | By | If it is refused | If it hangs |
|---|---|---|---|
| The spill file and its catalogue | The worker's threads, and tasks with large results | The worker pauses once memory is full | The call is timed |
| Uploads, plugins, kits and packages | The worker's threads | Tasks that need them are handed back | The probe |
| Removing those, and a process's folders | The worker's threads | They stay | Nothing waits |
| The last reports and notes | A thread, as the worker stops | The log says so | The probe |
| Pages, and a shuffle's own files | A task | It is handed back | The probe |
| Links to uploads, and a script's folder | A task | It is handed back | The probe |
| A second run's private files | A task | It is handed back | The probe |
| Copies of the user's modules | A task, and a thread | It goes on, and fails if an edit would reach its job | The call is timed |
| The user's own, in `local_directory` | A task | It is the task's exception | The probe |

## The rule

1. **The event loop changes nothing in the folder.** Threads do, so the worker can always answer.
2. **Work that lacks something of ours there goes back to the scheduler**, with the disk's error.
   The worker decides that for files that it stores (`core/worker/refusals.py`), before any process
   is involved. If every task would lack it, the worker pauses. Set-up can't go elsewhere, so it
   waits for 30 s and fails with `ClusterFull`.
3. **One probe says whether the disk hangs.** It writes a page every 2 s while anything may be
   waiting for the disk: a pending upload, a paged task, or any task process that the kernel shows
   in uninterruptible sleep at two looks, a second apart. After 20 s without an answer the worker
   pauses, stops the blocked tasks that may run again, and counts pending uploads as refused. As it
   stops, it waits for the disk only while the probe is answered.

## What was weighed

- **Marking each call** of a task process, as for module copies, misses the next one that is added,
  and the user's own. The kernel's state needs no marks. The old marks stay, since a FUSE mount
  blocks its callers in interruptible sleep.
- **Probing all the time** would pause workers that need no disk.
- **The probe had shared the writers' threads.** A long queue on a slow disk would pass for a hang,
  so now that it is used more it has its own.

With a loop disk frozen by `fsfreeze`, and a second healthy worker, a map of eight tasks ended 22 to
24 s after the freeze, and SIGTERM took the worker out of the cluster 5 to 7 s later, with its
result handed over.

## Costs and limits

It costs a read of `/proc/PID/stat` a second for each task process, and up to three idle threads.
The kernel can't reap a process while one of its threads waits for a frozen disk, so the worker
stays a zombie until the thaw. The loop still reads there (`fstatvfs`, and a package's pieces for a
peer), which a frozen local disk allows and a hung network mount may not.
