# A restart for memory loses a queue's items, and repeats side effects

Status: fixed

- **Found by:** an independent test of the core
- **Showed as:** With no fault, four tasks that did not fit together each took an item from a `Queue`, and some items vanished. Parents submitted their `once` children and actors' calls twice. A function that was fused into `to_parquet` appended its row twice. Every future succeeded.
- **Cause:** Effects were recorded in three places, and the worker read only one. Shared state had a flag of its own, children's effects were known only to the scheduler, and Dask's writers were excused along with every step that was fused into them. The worker's knowledge was also as old as the task's last request for memory.
- **Fix:** The count in the gate's page goes up before any change to shared state, and before a `once` task, a writer or an actor's call is submitted. Only `repeatable` or `retries` excuses it. The worker reads every page before it may choose a victim, and the victim's again after the kill. The scheduler tells it of a child's effect, and fails a parent that was stopped just before that news. A reader that has had an effect does not wait for a slot that it lent, as that wait can end in a restart.
- **Cost:** One of Dask's writers that has begun to upload or commit is paged, where it was started again. So is a task that has set an `Event`.
- **Test:** `tests/cluster/test_memory_restarts.py`, `tests/core/test_unfinished_effects.py`, `tests/core/test_offspring.py::test_only_a_fault_restarts_a_parent_whose_child_has_had_an_effect`
