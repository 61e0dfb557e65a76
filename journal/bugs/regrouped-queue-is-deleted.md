# A queue that is regrouped while it is served loses its tasks

Status: fixed

- **Found by:** the simulator, in about one seed in a hundred, before any release
- **Showed as:** A job never ended.
- **Cause:** While a worker was being filled, an earlier step joined its queue, which was then replaced by one that [groups tasks by their tables](../several-tables.md). The filling found the old queue empty, and deleted the new one.
- **Fix:** It deletes only the queue that it has emptied. A grouped queue also no longer drops an entry itself, so a choice that changes between two calls can't lose a task.
- **Test:** `tests/scenarios/test_several_tables.py::test_no_task_is_lost_though_every_shared_input_counts_as_a_table`
