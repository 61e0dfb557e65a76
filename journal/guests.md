# Children of a task that waits beside a tied plugin

A [tied plugin](set-up-scopes.md)'s process runs one task at a time, and a task that waits keeps it. Once every worker had
a waiting parent, [their children failed](bugs/tied-plugin-fails-nested-tasks.md), where Dask and 0.5 give the answer.

| Option | Verdict |
|---|---|
| Run the child in a fork | Its rows are lost, and it lacks the plugin's threads and connections |
| Set the plugin up again in a further process | The hooks run twice on one worker, and `client.run` misses some rows |
| Run the child in the waiting thread, as a fork-join pool does | The parent can't go on until that child ends, so one that waits for its parent hangs. The slot's whole cycle would have to be re-entrant |
| Run any task in another thread there | The gate has one page for a process, so strangers would share marks, fences and variables |
| Run only a descendant's steps in another thread there | Built |

## The rule

A task that every worker has refused for want of that process goes to the worker of an elder that is running, as its
*guest*. So do that elder's later descendants. Programs that had somewhere else to run are unchanged.

A guest has a process of its own, which loads its inputs, stores its result and holds its slot. Only its steps go to a thread
of the host's process, over a socket. An elder already answers for its descendants' effects, so it is right that the gate
charges them to the host. The guest counts as having had an effect too. Neither may be a second run, and both must have the
same variables and packages. Otherwise the task fails as before, and the error names the plugin.

## What failed on the way

- With the parent as the only host, a grandchild failed once the guest that submitted it had ended. Any running elder will do.
- Eight guests of 200 MiB on four slots hung under a cap of 512 MiB. Their own processes seemed to be working, so the worker
  waited for them to free memory. They now count as blocked, and steps begin one at a time. The job took 12 s on a busy machine.
  One guest of 640 MiB is paged.
- Pickling each step's result broke shuffles, whose blocks are bytes already. Those now pass as they are, and only the last
  step's result leaves the host.

## Costs and limits

- A parent's first guest waits about 3 s for each worker that has to refuse it. Twenty parents on two workers took 21 s, and
  1,000 empty guests 25 s, on a busy machine with the cluster's start. Inputs and results are copied twice more, and
  [large ones may not fit](bugs/large-guests-crowd-each-other-out.md).
- A guest can't take or return what can't be pickled.
- A thread can't be stopped, so a cancelled guest runs on, as on Dask.
- A cancelled host keeps its process for up to 60 s, as any task there does. If it is waiting for guests, and no other worker
  is free, a later task fails after `full_timeout`.
- A host that ends waits for guests that have begun. After 30 s in which none works, it fails and its process is ended,
  since [a thread that was left had the next job's variables](bugs/late-guest-has-anothers-variables.md). A guest that has
  seceded counts as waiting. One that waits unseen for its host's end [hangs](bugs/tied-plugin-holds-up-a-call.md).
- What a guest prints is shown as its host's. Threads that it starts count as its host's.
