# A few workers went on reading files while the rest of the fleet idled

Status: fixed

- **Found by:** workers' reports of the lake night on 2,000 workers
- **Showed as:** Nine workers in ten had read their last file at 47 s, and the last did so at 60.
- **Cause:** Thieves looked only at a backlog's far end, which had a later job's tasks that may not leave their team. And each thief that had dropped the lookup table took three victims out of the round. Both were [found by reading](../tails.md), and shown in the core alone.
- **Fix:** Reads are taken from behind such tasks, and a victim stays for the next thief.
- **Test:** `tests/core/test_placement.py::test_reads_are_stolen_though_tasks_that_cannot_move_queue_after_them` and `test_thieves_that_lack_a_hot_input_do_not_keep_its_holders_from_stealing`
