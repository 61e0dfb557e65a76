# A running task stays on a machine that begins to crawl

Status: open

- **Found by:** an independent test of sick machines
- **Showed as:** A machine stood still for 2 s of every 2.1. Its task of 8 s was unfinished after 120 s, beside six idle workers.
- **Cause:** `Speeds.timed` learns only from finished tasks, and `Stealing.relieve_stuck` recalls only queued ones.
- **Fix:** None yet. Charge each machine for the time that others lose to it, and treat it as lost once that passes what its loss would cost. Start an overdue plain task elsewhere, if its worker has mostly been silent.
- **Test:** `tests/scenarios/test_half_sick.py::test_a_task_does_not_stay_on_a_machine_that_begins_to_crawl`
