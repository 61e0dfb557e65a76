# Task processes share the names and counters that set-up's modules have taken

Status: stated limit

- **Found by:** an independent test of task processes and side effects
- **Showed as:** A module that takes a `uuid4()` on import gives each slot the same file names, if a plugin or a preload imported it. Its exit handlers run in no task process.
- **Cause:** Task processes are forks of the one that ran set-up.
- **Fix:** An `itertools.count` in the user's own modules and objects is shared by the forks. Not shared: an integer or another iterator, which can't be replaced unseen, and exit handlers, which may stop what all forks use. Import such a module only in tasks.
- **Cost:** A number from such a counter takes several microseconds.
- **Tried:** Other plain iterators can be shared, but that takes a rule for each type, and leaves integers and generators. Importing the module again in each fork would undo what set-up did to it, and refusing tasks that change an integer would fail every harmless tally. Drawing each `UUID` again in a fork was weighed, and not built: it would miss the strings that were made from one, and would part an id that all tasks are meant to share.
- **Independent review:** Confirmed. A counter that names files and one that feeds a log line are the same integer, and processes share neither. Running all set-up in each process would give fresh random names, but the same numbers, at a copy of each model for each slot. [The manual](../../docs/reference/what-a-task-may-rely-on.md#counters-and-names-from-setup) states it.
- **Test:** `tests/cluster/test_endings.py::test_tasks_draw_different_numbers_from_a_counter_that_set_up_made`, `::test_each_process_starts_with_a_copy_of_any_other_counter`
