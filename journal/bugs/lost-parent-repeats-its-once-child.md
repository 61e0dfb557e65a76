# A task that is lost repeats its finished `once` child

Status: open

- **Found by:** an independent test of the core
- **Showed as:** A task submitted a `once` task, and took its result. Its worker was then killed. It started again elsewhere, and the child ran a second time. The future succeeded, with no warning. So it was with a delayed step under `once`, and with an actor's call.
- **Cause:** `Offspring.stop` calls off a lost run's children, and lets the parent start again whatever they have done. Only a restart for memory, a second run and [a script](restarted-script-repeats-a-once-task.md) take that into account.
- **Fix:** None yet. A task whose `once` child may have begun could fail with `KilledWorker`, as if it were `once` itself. Until then, annotate the parent too.
- **Test:** `tests/cluster/test_once_children.py`
