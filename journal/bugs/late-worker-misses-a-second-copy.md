# `scatter` and `replicate` could return with both copies on one machine

Status: fixed

- **Found by:** seed 3 of the fault harness, once, on overloaded cores and before any fault
- **Showed as:** The other machine's only worker had been 0.9 s between heartbeats. Both copies went to one machine, and a third was asked for 0.2 s later. `tests/faults/test_runs.py` failed then.
- **Cause:** A worker that was 0.8 s late was passed over until the tick after it had spoken again. The order counted copies, and left their spread to the next cycle.
- **Fix:** A worker opens as soon as it is heard. While all copies are on one machine, the order waits for another that is fetching one, or that is late, until its worker is given up (30 s at most). It does not wait for a machine whose workers are all paused.
- **Test:** `tests/core/test_silence.py::test_a_machine_that_was_late_and_has_spoken_again_gets_the_second_copy`, `tests/core/test_silence.py::test_replicate_waits_for_a_late_machine_until_it_has_a_copy_or_is_lost`
