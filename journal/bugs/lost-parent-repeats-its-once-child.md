# A task that is lost repeats its finished `once` child

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** A task submitted a `once` task, and took its result. Its worker was then killed. It started again elsewhere, and the child ran a second time. The future succeeded, with no warning. So it was with a delayed step under `once`, and with an actor's call.
- **Cause:** `Offspring.stop` called off a lost run's children, and let the parent start again whatever they had done. Only a restart for memory, a second run and [a script](restarted-script-repeats-a-once-task.md) took that into account.
- **Fix:** The write that journals a `once` task bars all of its unfinished elders from starting again (`core/scheduler/tasks/once_children.py`). They fail with `KilledWorker`, which names it, until a `retry`. The bar is lifted if no such task was sent and all have been called off. Barring only as the child is sent was weighed: it misses a fired child that begins after its parent's new start, and a grandchild whose parent has been forgotten.
- **Cost:** One more fact in the journal for each such parent, in format 8. After a restart of the scheduler, a lost parent fails even if its child never began. A task that only reads from an actor fails too, unless it has `retries` or is `repeatable`.
- **Limit:** A child that reaches the scheduler only after its crashed parent has started again is not stopped. Nor is a parent barred by what it submitted to an earlier release.
- **Test:** `tests/cluster/test_once_children.py`
