# A driver's client that connects before its script is adopted outlives its run

Status: fixed

- **Found by:** the simulator, with `--teams`: seeds 1000073 and 1000561 at 7de2b6af. Later changes of
  timing hid both. It was in no release.
- **Showed as:** a task of a script's lost run began after its next run had. The simulator's driver submits
  tasks on the connection that asks to begin. A real script opens its own, later, so no overlap was seen there.
- **Cause:** A client was noted as a script's only as it joined, and a driver can join before the script is on
  record. Nothing then ended that client with its run, or waited for its tasks. The first guess, that a driver
  was sent again without the check for such tasks, was wrong: the check had no client to look at.
- **Fix:** The write that permits a run also notes the client that asked.
- **Cost:** none
- **Test:**
  `tests/sim/test_teams.py::test_a_driver_that_connects_before_its_script_is_adopted_is_ended_with_its_run`
