# A link that is ten times slower sets the pace of a shuffle that has begun

Status: open

- **Found by:** the simulator
- **Showed as:** A shuffle that is bound by links took 47 s, against 10 with that machine lost. Later shuffles leave the machine out.
- **Cause:** Only the time beyond five times a usual machine's is charged. The sick machine throttles the others, so their usual rate is taken for a quarter of what it is.
- **Fix:** None yet. [Three ways to estimate that rate](../one-verdict.md#telling-sick-from-busy) all fall short here. Two idle machines could measure it.
- **Test:** `tests/scenarios/test_verdicts.py::test_a_link_that_is_ten_times_slower_costs_one_wait_more_than_its_loss`
