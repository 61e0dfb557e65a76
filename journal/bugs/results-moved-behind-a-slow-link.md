# Results were moved to the machine with the slow link

Status: fixed

- **Found by:** a night on 20 machines, with one fault at a time
- **Showed as:** With one link of 50 Mbit/s, two shuffles took 125 s against 58, and 18,316 tasks ran again.
- **Cause:** The machine was left out of shuffles, so it was idle and empty, and `relieve` moved persisted results there. That filled its link until its workers hung up. Each such result then took the whole first shuffle to make again.
- **Fix:** No policy sends a copy to a machine whose link is slow. Its account stands while it is spared.
- **Test:** `tests/scenarios/test_verdicts.py::test_nothing_is_moved_to_the_machine_that_is_idle_because_its_link_is_slow`
