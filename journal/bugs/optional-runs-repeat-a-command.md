# A slow machine had commands on plain sockets sent again

Status: fixed

- **Found by:** an independent test of second runs
- **Showed as:** 64 finished tasks had each sent one command to a server. With one slow machine it got 77. A task that was stopped for a crawl sent its own twice, and one that only took a feed's records lost those.
- **Cause:** Such a command marks no task, and spare runs, rescues and the crawl asked only for marks. The gate had listed it all the same.
- **Fix:** It is a trace of its own, as is opening such a connection, and a task that has it gets no optional run. The worker looks for it before it stops a task.
- **Test:** `tests/scenarios/test_spare_runs.py::test_a_part_with_a_side_effect_is_not_made_again`, and `tests/scenarios/test_crawling.py::test_a_task_stays_if`, and `tests/runtime/test_hindrances.py`
