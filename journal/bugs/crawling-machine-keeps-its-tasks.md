# A running task stayed on a machine that began to crawl

Status: fixed

- **Found by:** an independent test of sick machines
- **Showed as:** A machine stood still for 2 s of every 2.1. Its task of 8 s was unfinished after 120 s, beside six idle workers.
- **Cause:** `Speeds.timed` learns only from finished tasks, and `Stealing.relieve_stuck` recalls only queued ones.
- **Fix:** The worker [measures the time that its machine takes](../crawling-machines.md), and gives back a task that has had no side effect once that passes the cost of starting again.
- **Test:** `tests/scenarios/test_crawling.py`, and `tests/scenarios/test_half_sick.py::test_a_task_does_not_stay_on_a_machine_that_begins_to_crawl`
