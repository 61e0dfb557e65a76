# `scatter` and `replicate` can return with both copies on one machine

Status: open

- **Found by:** seed 3 of the fault harness, once, on overloaded cores and before any fault
- **Showed as:** The other machine's only worker had been 0.9 s between heartbeats. Both copies went to one machine, and a third was asked for 0.2 s later. `tests/faults/test_runs.py` fails then.
- **Cause:** A worker that is 0.8 s late is passed over until the tick after it has spoken again. The order counts copies, and leaves their spread to the next cycle.
- **Fix:** None yet. Next: have the order wait for a second machine while one has a staying worker. A scattered value is in the state folder meanwhile.
- **Tried:** `adf9e410` does that, and passes this test. It changes when late workers reopen, so a pinned seed of `tests/sim/test_teams.py` no longer reaches its case. It waits for a checked replacement of that test.
- **Test:** `tests/core/test_silence.py::test_a_machine_that_was_late_and_has_spoken_again_gets_the_second_copy`
