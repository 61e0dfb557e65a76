# The tasks that a task submits run a later edit of a module than it does

Status: open

- **Found by:** an independent test of the cache
- **Showed as:** A module on the workers' disk is edited while a task runs. The tasks that it then submits run the new code, so its answer has both versions. No such answer is cached, and a shipped module is not affected.
- **Cause:** They count as submitted later than it.
- **Tried:** Nothing was built. A submission's age also dates its job and its cached results, so it can't simply be the parent's. A second time would have to be stored with each batch.
- **Test:** `tests/recall/test_old_answers.py::test_an_edit_reaches_neither_a_tasks_own_tasks_nor_its_later_imports`
